# W155: the search with an oracle still found wrong answers behind very slow lines

- **State:** Fixed. The [last form](#no-difference-lapses) had [two histories](#every-difference-is-kept). The two seeds that give a wrong `/readyz` are now part of [W187](../open/W187-ready-though-behind.md).
- **Found by:** [that search](../../../docs/simulator.md#the-search-with-an-oracle), on fresh seeds after [W125](../closed/W125-worlds-that-still-fail.md).
- **How it showed:** In about one simulated world in 2,000, nearly always with payments of 60 kB on a line of 5 kB/s or behind a cap.
- **Cause, and fix:** Thirteen rules were broken.

  | Seeds | Cause | Now |
  |---|---|---|
  | 306972, 309021, 700878, 1701376 | A peer differed, and its next answer waited behind its own backlog. No count showed more, or others met it | Those stamps are [unresolved](../closed/W40-backlog-among-shared-payments.md#a-range-whose-hash-differs) |
  | 600302 | A peer that left during a catch-up owed nothing of what it had shown in the flood's slices | It owes those counts too |
  | 1500031 | A range that had become the flood's while its answer was on the way was not entered at all | It is entered as the flood's |
  | 303976, 1700611 | A catch-up ceased to be unfed at its peer's word, since it ends with a last look. One that has timed out has none | That stays unfed until it has compared. A peer that has been written off is not waited for |
  | 711993 | Of the counts of the flood's slices only the first was kept, and others met it | The last is kept too |
  | 710523 | A catch-up that had lasted for minutes covered its peer anew only up to the stamps of its own start | When a peer that it was unfed by has been filled, it covers the present's too |
  | 1711695 | A peer took its caveat back as soon as it had the last of a backlog, which had yet to come to the node | It counts until the node has compared, for 10 s at most |
  | 303990 | The node went by the word of a full peer's source, which was stuck behind one message for 10 s | A source from which no whole message has come for 2 s is no way round |
  | 500955, 600012, 1501916, 1700266 | The timeout made a node ready in the middle of a backlog, since that came by way of another peer than its holder | While no peer vouches, such a delivery puts it off too |
  | 724396, 724724 | With no fault, clients kept giving one stamp. Later payments met each count, so a miss there waited for a sweep, which leaves out the last 12 s | One slice of each peer is watched. If the peer stays ahead there for 2.5 s while it gains, it is pulled, and is unresolved if that is slow |
  | 724589 | A peer that left during a long catch-up had shown a stamp beyond those of that catch-up | Its record is then a debt too, which reaches the latest stamp |
  | 1721018 | A holder on a line of 5 kB/s only flooded for 30 s, and so lost the benefit of the doubt. Only the stamps from its first unmet count on stayed unproven | The flood keeps no order, so all do |
  | 700444 | A link came up in the up to 2 s between the end of a catch-up and being ready | The node covers that peer before it is ready, until 30 s after its return. It tells no doubt for that, so no other node begins again |

  307489, 309257 and 1810298 had been cured by other fixes.
- **Test:** Each is in `protocol: oracle/seeds.rs`, and failed before.
- **Cost:** While no peer vouches, late stamps that fall where an outbound peer withholds something put off the timeout, for as long as such stamps are accepted.
  A slice that keeps gaining can cost one more pull from each peer in 2.5 s.

## Four, in 11,500 fresh worlds

Four of 11,500 fresh worlds had a wrong answer. Since a node [asks its peers](../../decisions/asking-before-a-denial.md), 914342 passes, and 915752 breaks only the promise of `/readyz` ([below](#every-difference-is-kept)). In 912751 and 913786 the holder dies before it has named what is denied.

912751 is cured: where a peer has more in the flood's slices during a catch-up, its fingerprints are now kept like any others. Asking it to name those slices did not help.
Naming first what was admitted last did not cure 913786, since one slice has thousands that the holder never named, and others meet its count. [Keeping its fingerprint](#what-a-node-had-seen-and-dropped) did.

As they were first seen:

In 912751 a node is catching up from a holder behind 5 kB/s, which dies, while a burst comes from another peer.
The node then denies the holder's rest. By reading, the holder had shown those only in the flood's slices, of which a debt keeps just the count, and the burst has met that. No fix was tried.
Keeping those slices unproven might cure it, but would do so for every peer that dies during a catch-up under load.

In 913786 a holder behind 20 kB/s dies while another node fills the same slice, and a node denies its rest. In 914342 a node denies one payment that its peers are waiting for, and in 915752 three that a peer held at its last lapse.

## Four more, in 3,000 fresh worlds

Each was a wrong digest after a holder had died, and is older than the comparison for digests.

| Seeds | Cause | Now |
|---|---|---|
| 4000000 | A node kept losing its lease behind the holder's large payments, so its catch-up got no further than counts. The holder died amid a pull, and left nothing | The slices of that pull stay unproven, as they do at a node that has caught up |
| 4000073, 4000818, 4002487 | A holder came back from a cut, answered a node that had caught up, and died within 2 s. Nothing of it was overdue yet | If an outbound peer that is not whole hangs up before it has brought anything, where it differed is unproven for 30 s |

Two guesses failed first: keeping the counts of single slices in a catch-up's debt, and keeping only wide ranges that differed.

After those fixes, 4,000 fresh worlds had two wrong answers. In 5002033 a holder showed a backlog to a node that had caught up, and died in the catch-up which that began. Only what it had shown since was owed, and now its record is too.
All nodes used to wait for ever there, so the [fix of H85](../../decisions/spreading-doubt.md) had laid that bare. In 5002177 a node is ready without payments that are long overdue, and denies none.

## What a node had seen, and dropped

None of these needed a new message. Each node had been told that its peer differed, and let go of that too soon.

| Seed | Cause | Now |
|---|---|---|
| 913786 | Two nodes' clients fill one slice for seconds. Something is always in flight there, so the holder's fingerprint became no claim. Its count was up to 610 ahead of a peer's, or 1,900 behind, and the other's payments met it | Where an outbound peer's count is 16 or more from the node's in such a slice, its last fingerprint is kept for 30 s (`readiness/crowded.rs`). If it leaves, the slice is unproven. That first held for slices of any size, and a starved heal in the simulator then left nodes 33 s behind, where 30 are allowed. Asking for a difference of 512 lost this seed again. Now one of the two must hold 512, which is more than a slice of the peak |
| 6002889 | A holder came back from a cut, delivered about 20 of 30, and died within a second, amid its first comparison. The rule for 4000073 ended with the first delivery | It also holds until a comparison on that link has ended |
| 5002177, as shrunk | A capped peer's line was full of the flood, 30 s late, and the backlog waited behind that. Those stamps were not open, so the catch-up timed out | While none vouches, any late stamp puts off the timeout if a trusted peer brings it that has shown more than has come |

The first guess for 913786 was to leave unproven what was being pulled where the peer had given only a count. In the whole world the holder's peers had no count and no pull left when it died, so its 404s stayed wrong.
For 6002889, neither the link's age nor the holder's doubt would do. A link that is made again keeps the age of the first.

812879, 6012011 and 6013195 are reported as a child before its parent. In each, the very same payment is submitted twice just before, and the judge counts it as two. By reading, two clients have drawn the same dice.

## Every difference is kept

Of 47,000 fresh worlds, on four revisions, five gave a wrong 404 or digest. One was 6002889. In each of the other four the node had been given a fingerprint that differed, and no rule kept it.

| Seed | What the node had been shown | Why it was dropped |
|---|---|---|
| 6012298 | 20 against its 19 in a slice that kept gaining, during a catch-up | Its own clients met the count, and the slice was too small to count as crowded |
| 6013016 | Fewer than its own in such a slice, by a holder whose answers had waited 24 s | The 30 s for a slow peer ran from the first late answer, and not from the last fingerprint |
| 6013139 | A backlog, of which only orphans came in 30 s | Orphans bore nothing out at a node with outbound peers |
| 6103839 | A wide range with fewer than its own, while its splits waited behind its own thin line | Only a catch-up after an absence kept wide fingerprints |

Now there is one list for each peer (`readiness/differences.rs`). Every fingerprint enters it, in every state, and leaves on evidence. It counts once the peer is slow, silent or gone, which is just when a question
may have to do without that peer. It replaced the description that only a catch-up kept, and the rule for crowded slices with its two thresholds. All four seeds pass.

So does the form that had been found by reading only, a holder whose count stays close to the node's: `one_payment_that_hides_in_a_slice_that_keeps_gaining_is_not_denied`. The list is saved once the peer is slow or silent.
The judge now counts a repeated payment once, and 812879, 6012011 and 6013195 pass.

**Two histories.** One of several outbound peers shows a whole node a wide range that differs, or says that it is catching up and shows fewer in a slice. It delivers nothing, names nothing, and dies.
In one history it was merely behind, which is how every newcomer looks. In the other a payment of its own hid there. The node reads the same in both. It refuses for 30 s, as long as the payment would need to come another way,
and then answers. To refuse until expiry would let each listener that dies in its catch-up stop its diallers' digests for two hours.
If the peer had said that it was stopping, and its answers were prompt, the wait is 2.5 s.

**That was tried,** in the commit "Try keeping every difference of a departed outbound peer until expiry". The story passes, and the oracle saw no cost in 1,000 worlds. But real nodes did.
Among 30 at 600 tx/s, of which one crashed, restarted or left every 6 s for 270 s, healthy ones refused 39% of digests, against 9%. At the end 15 nodes were refusing, against 2. That is one run of each, with no wrong answer in either.
`slow_peers::one_that_has_only_differed_and_is_gone_for_good_leaves_no_debt` fails with it too. So it was undone.

Seed 7200864 was found later. A glance at the newest stamps dropped the older buckets of its answer unread. Glances are gone, and it passes.

## Doubt that reaches only the nearest asker

Three of 1,300 fresh worlds from seed 9500000 broke the oracle's rule `Behind`: 9500820, 9500951 and 9501070. All three also fail without the changes to debts that were under test.

A peer that forwards a question gives its whole reply only to the nearest asker. If that peer has dialled the node, it is asked directly, and is neutral to the node's outbound peers.
The node dropped its doubt, as that of an inbound peer, and took their "no".

A node whose outbound peers are all behind now heeds a familiar inbound peer that is behind too (`021c9cae`). That cures the first and the third. Such a peer can stop its 404s for that long.

In 9500951 the inbound peer is by then merely unfed. The node now heeds that too (`d5fed1f8`), which cures it. Its test is `and_that_of_one_that_is_only_unfed`.

## No difference lapses

Testing of the record of clients' requests showed the two histories on real nodes. A listener came back from a cut with one payment of its own, and was killed within 0.7 s. In 13 of 20 trios that payment was denied after 30 s.

The trial above is now the rule: a difference of any peer that is no stranger lasts until it is proven or disowned, or expires. A refusal is right in both histories, and a denial in only one.
The tests are `digests::nor_is_one_whose_holder_has_only_seemed_to_be_behind` and the case `holder_that_seemed_behind_is_denied`. The cost, and what was done to lower it, is in [the decision](../../decisions/when-evidence-ends.md).
