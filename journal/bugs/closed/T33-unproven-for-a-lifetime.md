# T33: after a partition, healthy nodes refused some 404s for a lifetime

- **State:** fixed by [gaps](../../decisions/evidence.md), but for [T600](../open/T600-gap-though-nothing-is-lost.md). The rest of this page describes the debts of 0.2.1.
- **How it showed:** In the simulator, by reading each node's `unproven_ms` once a second. See the table. The stamps could span eight minutes, and include the present.
- **Cause:** A node that is cut off dials stand-ins, and drops them when its lost peers are back. Those that it had not yet covered left unproven stamps, and were never dialled again. Nor need a debtor be after a restart.
- **Fix:** The node *visits* each listener that has left a debt, until it has covered it (`links/visits.rs`). That also fetches what only such a peer holds.
- **Test:** `a_debtor_for_which_there_is_no_slot_is_visited_until_it_has_been_covered`, `one_that_delivers_nothing_gains_no_lasting_link_by_that`.
- **Cost:** One link beyond `--outbound`, for up to 30 s at a time. One dial every 3 s while a debtor is out of reach. A liar that was once an outbound peer can have that link again and again, until it is banned.
- **Left:** A debtor that is gone for good, has no room for the link, or only dials, if the node cannot guess what it held. The same goes for one that [cannot be told from another listener](W47-debt-settled-behind-a-balancer.md#after-a-restart).
- **Attacked:** In stories, with a debtor that never delivers, a pause, a stop, free slots and `--outbound 0`. That found [T35](T35-visits-to-a-liar.md).
  With real nodes and a debt written by hand, a visit settled it in under 0.1 s, and the node stayed ready. A debtor that hung up was dialled every 3 s.

The share of the time for which a node was whole but had unproven stamps, before and after. One run each, of 150 s, with 60 nodes of 8 outbound links at 100 tx/s:

| Faults | Right clocks | 5% of clients up to 90 s wrong | And nodes up to 3 s wrong |
|---|---|---|---|
| A kill every 3 s, for 5 s | 0, 0 | 0, 0 | 1.3%, 0.2% |
| The same, and a listener every 10 s, for a minute | 0, 0 | 0.8%, 0.2% | 1.3%, 0.3% |
| Two partitions of 20 s | 2.1%, 0.1% | 5.7%, 0.5% | 5.7%, 0.5% |
| Kills, wipes, pauses and cuts, one in 2.6 s | 14.9%, 2.8% | 12.9%, 3.0% | 13.6%, 2.9% |
| The same among 300 nodes, for 100 s at 30 tx/s | | 0.6%, 0.1% | |

Before, the number of such nodes grew: a minute after the second partition there were two to five, and at the end of the churn 18 or 19. Now there were none, and three.
Six or eight listeners that died for good during the others' catch-up left no such node with right clocks. With wrong ones they left 8 of 54 after restarts, and 2 of 52 after a heal.

## Since digests and listings are refused too

That is the price of [W1](W1-denials-while-behind.md#unproven-stamps). The share of nodes that were whole but had unproven stamps, among 60 of 8 outbound links at 100 tx/s, on three seeds:

| Faults | Right clocks | 5% of clients up to 90 s wrong |
|---|---|---|
| None | | 0, also with half of the clients wrong |
| A kill every 3 s, a pause every 10 s and a partition every 15 s: the worst 15 s | 0.6 to 2.1% | 0.8 to 1.7% |
| 15 are wiped and 15 restarted, and 6 of the 30 listeners die within 1.5 s of that: for as long as those stay away | 0, 15%, 30% | 33 to 44% |

In stories of four or five nodes at 200 tx/s, with a tenth of the stamps late, one run each:

| What was done | Left unproven |
|---|---|
| Six restarts 1.5 s apart, with new keys, and the same with wipes | Nothing, also in the 30 s that were watched after |
| A listener hands over and leaves for good, 0.2 to 15 s after a peer's restart | Nothing, in six runs |
| A stranger gives false hashes while all start together, and leaves | Nothing |
| The seed of a new network dies for good 0.5, 1, 2, 4 or 10 s after the others have joined | **At all four others**, in the run with 2 s |

With the six listeners, that ended when the listeners came back. These tables are from before the search below. Two other ways to end it sooner are not sound, or do not work:

- Comparing the peer that left with one that stayed. Each link has its own salt, and while late stamps are in flight no two answers are of the same set.
- The peer's word that others hold all that it does. Those may have been cut off together with it, and in a large network the node knows none of them.

## Killed just after a debt was paid

`nor_should_it_be_if_that_comes_at_once` is expected to fail.

- **How it showed:** In the audit's `balanced`. Then two real nodes were killed on their first digest, and both had the debt on their disks. They refused digests for all of 40 s while the balancer led elsewhere, and for 3 s more once it led to the debtor.
  With a balancer that led to all three listeners, it took 16 s.
- **Cause:** `debts.txt` is written every half second, and in the background. The next run recalls the debt, and cannot know that it was paid.
- **Not tried:** To write at once would only narrow that. To close it, a node would have to go on refusing until the write is synced, and so for as long as its disk hangs.

## Dead while the node had no room

- **How it showed:** In the search of small worlds. A peer died for good while the node was full, or could not read its disk.
- **Cause:** All from the oldest stamp that the peer still owed was unproven, since a backlog is described only a little ahead. No fingerprint could end that.
- **Fix:** A node without room pulls nothing, and so is given fingerprints of everything. If its last comparison was such, only those are kept.
- **Test:** `a_seed_that_dies_just_after_reads_have_failed_leaves_nothing_unproven`.
- **Left:** A node that cannot read a range does not ask about it, so it never learns what the peer held there (seeds 17 and 1914).

## Guessing the subset

- **Cause:** Only the very same fingerprint proved a range, so one late stamp that came after the peer's answer left it unproven.
- **Fix:** A node that has been filled looks for the peer's set within its own (`holdings/earlier.rs`, `readiness/prover.rs`). It ranks what it holds in the range, takes as many of the first as the peer had,
  and tries 285 exchanges among the 64 on each side of that, or 19 after its first search. It does so in three orders: what it had to pull first, as admitted, and by stamp. Only the peer's own count and hash end a debt, as before.
  And fewer ranges lose their fingerprint: what is left of one that a later answer has partly replaced is proven by all of it, or by the peer's answer for the flood's slices.
- **Test:** `nor_does_one_that_leaves_for_good_among_late_stamps` and `nor_does_one_that_leaves_some_seconds_into_a_long_catch_up`, with the control `but_one_payment_of_his_own_among_them_is_not_denied`; the tests in `earlier/tests.rs`, `prover.rs` and `unproven.rs`.
- **Cost:** No message. While a search ran, a real node with 2.4 million payments and 64 debts used 5 to 9% of a core more, and at most 16 MB more. It stayed ready, and no submission took over 50 ms. Its files were in the page cache. A range that cannot be proven keeps its fingerprint in `debts.txt`, about 60 B.
  A hash has 32 bits, and a range gets nine searches in a run. So one in which the peer did hide a payment of its own passes for proven at most once in 9.8 million times. A slice gets the older check too, so there it is once in 4.8 million, where it was once in nine.
- **Left:** A node's first probe leaves before it has seen any late stamp, so the answer is in ranges of up to 262 s. If dozens of late stamps were in flight there, they reach the node in too different an order.
  That mostly ends with its first comparison by sums, a second or two later, but congested lines spoil the order for longer. Nor is a peer found that had gaps, a range of over two million, or one that has begun to expire.
- **Failed attempts:** Keeping the answers to splits too: at 17% below, 10 nodes were left where 11 had been, and the list of debts would have grown.
  And keeping those to sweeps: in a long catch-up, three runs of six were left where one had been.
- **Attacked:** A range first had 18,500 tries, so the chance was one in 230,000. In 60 random stories, 113 of 173 nodes refused without the search, 57 with those tries, and 57 with the 437 that it has now. The figures below are from before that cut.
  In 134 with a hidden payment, restarts, damage and expiry, the same 67 of 401 nodes denied at the same moments with and without the search. Of those, 53 had no link of their own to the holder when it left, and 13 had no debt of it on record 0.4 s later.
  The last seems to be [W48](W48-backlog-that-comes-by-other-peers.md): it kept nothing of the one answer that covered the payment, which came just as a partition ended. `hostile_network` passed on 77 more seeds.
  A search also kept all later ranges from their plain comparison, for as long as it took. Those now come first (`what_needs_no_search_does_not_wait_for_one`).

In a story of seven nodes at 290 tx/s, four come back from a wipe, a pause, a cut and a restart, and a listener dies for good 0.1 to 3 s later. Of those 48 nodes, on twelve seeds, so many still refused a minute later:

| Stamps up to 100 s wrong | None | 0.4% | 2% | 5% | 17% |
|---|---|---|---|---|---|
| Before | 0 | 9 | 14 | 13 | 17 |
| After | Not run | 0 | 0 | 4 | 11 |

The audit's `forsaken` has 17%, and still shows the bug. Before, three of its five nodes refused, in one run. With the search two did in one run, and all five in another, of which two only by their peers' caveats.
`bereft` showed it in none of three runs, one of them before. `intestate` and `absentee` broke no promise. Those runs were made while the search was still being changed.

## In the audit's `crammed`

In three runs of ten, a listener that had been full, and was started with room, left one old part of the tree unproven for 24 s after it was ready. Nothing was missing.
In a traced run that was a debt, and its debtor was no linked peer: the one that came back was settled within 2 s. A full node keeps a debt for each peer, and the trial wipes some of those meanwhile.
It ended by itself, most likely in the search's second round, which begins 15 s after the first. Which debtor it was, and why the first round failed, has not been traced. Nothing was tried.

## Since every difference is kept

[That change](../../decisions/every-difference.md) cured seeds 17, 1914 and 2669, a peer that dies just after its first answer, and `nor_one_that_leaves_in_its_first_seconds`. Seeds 7101319 and 7103210 came to fail: a difference that used to be dropped is now owed, and no guess proves it.
A whole node takes no snapshots, so that is where it is likeliest now. It also covers what is left of H32, and a name that a known peer never delivers (T115).

## In ordinary life

Where busy wallets inherit one stamp, healthy nodes refused 10 to 41% of digests in [four runs](../../decisions/catching-up-sooner.md#measured-at-5326d0bc). In the one that was traced, most of that was this bug.

The stuck nodes' debts were then read in three runs of 30 real nodes:

| The debt | Why nothing proved it | Now |
|---|---|---|
| One slice of 1,300 to 5,600 payments, which busy wallets were filling | Too many were in flight for a guess | The peer is asked for its parities (`readiness/busy_slices.rs`). In a story, ten deaths leave no debt, where they left 15 |
| All that a retiring listener had shown to a node in a catch-up | By reading, a stopping peer doubts, so it was asked for no snapshot. Nor did its sketch allow for a pool that had stood still | It gives a final snapshot, which also serves for its other debts. The gain of that alone was not measured |
| What the node had saved at its own stop, if the peer then left for good | Snapshots and parities are kept only in memory | Snapshots are [saved](#after-the-nodes-own-restart) |

Those parities had [failed before](../../decisions/one-cover.md#what-lost), when they were read only after the peer's death. Now they are read while it is linked too.
Asking again at once about the slice (`7d08115a`) left 12 debts of 15, since the last fingerprint is the one that is owed.

In a heavy flood, every slice that is still filling looks busy. Asking about those made `a_heavy_flood_that_is_seconds_late_leaves_nothing_to_the_repair` fail, with 2.72 million flooded where 3 million are needed.
Leaving them out only once the flood is seen to be late changed nothing. The young and live zones are now always left out (`6eadfde7`), and the story passes.

**Real nodes show no gain, and ordinary life still fails** its limit of 5%. Each row is one run. All but the first used the dev profile, and the last two shared seven cores with each other and with tests.

| Build | Seed | Refused: fresh 404s | Old 404s | Digests | Nodes refusing at the end |
|---|---|---|---|---|---|
| Before | 41 | 5.3% | 7.5% | 14.2% | 3 |
| Final snapshots | 41 | 1.9% | 2.3% | 10.4% | 1 |
| And parities | 41 | 9.2% | 9.6% | 18.6% | 2 |
| | 42 | 4.1% | 4.5% | 27.7% | 6 |

In the last run, busy slices were still owed, alone or within a wider range, for which no parities are asked. A node that is short of time asks for none at all.
Debts are not the only cause. A heal leaves nearly every node unsure for about 15 s. In the third run, a listener was cut off in its catch-up, and the caveats of its peers reached all 30 nodes.

## Since only proof of identity settles a debt

A debtor without a `key-file` that is back after a reboot, or on a new volume, [counts as gone for good](../../decisions/who-settles-a-debt.md). `and_should_settle_its_debt` is expected to fail in `places.rs` and in `balanced_debts.rs`, and so is the case `new_volume_is_never_known_again`.

## Since no evidence lapses

[That change](../../decisions/when-evidence-ends.md) widens this bug. A peer that only seemed to be behind, or a dialler that is no stranger, now leaves a lasting debt too if it goes for good.

`nor_should_its_stamps_stay_unproven` is expected to fail. Such a debt stops the node's linked peers too, [unless the debtor is back or has handed over to them](../../decisions/which-doubts-bind.md).

## After an import

- **How it showed:** In testing of the record of clients' requests, an import of the dead peer's folder did not end its debt.
- **Fix:** An import lists the folder's IDs in the order of admission, so the first so many in a range are just what its fingerprint stood for. The search tries that order once (`readiness/imported.rs`).
- **Test:** `an_import_of_a_dead_peers_folder_proves_its_debt_and_one_of_an_older_copy_does_not`, and the case `no_digest_after_a_peer_is_replaced`.
- **Cost:** An import into a node that is `partial` asks about one batch at a time. The node keeps up to 25 MB for it.
- **Left:** A range without a fingerprint, debts with over a million payments in their stamps, and other nodes' debts, each of which takes its own import.
- **Not built:** Settling by the folder's name, or by the run that its `state` names. A snapshot of the disk says the same, and has fewer payments.

## After the node's own restart

Snapshots are now saved in `state`, for peers that have gone and at a stop, as far as there is room. They have lines of their own, which earlier releases pass over.
The tests are `her_snapshot_outlasts_a_restart` and `a_snapshot_is_kept_with_its_own_debt`. Parities are still kept only in memory.

**Taken back:** `dba08146` asked every known dialler for snapshots. In a slow network that cost 12% more exchanges, beyond a test's limit, so a node in its first run now asks only one that is stopping. The figures of ordinary life were measured before that.

## What deaths still leave

Clean stops [no longer leave one](../../decisions/covering-a-stopping-peer.md) in ordinary life. Deaths did in four runs of six, and all 24 nodes then refused digests to the end.
[Three changes](../../decisions/deaths-in-a-heal.md) have since narrowed the moments at which a death does that. Their tests are in `stories/deaths.rs`.

| Held by | Of | Why nothing proved it | With `cf1ee271`, [since taken back](../../decisions/deaths-in-a-heal.md#taken-back) |
|---|---|---|---|
| A listener that had been cut off | A dialler that supplied it in the heal, and died | It was never probed, so all stamps are owed | It is covered, some seconds after it has paused |
| Two new listeners, in two runs | A listener that died 13 s after the heal | Slices with gaps, without a snapshot or shown after it | Wide parities, unless the node is catching up itself |
| Two diallers that had been cut off | A listener that fell silent after its first echo | Wide fingerprints of the other side's pool | The same, unless it dies before it has given them |
| A listener | A dialler that died | One fingerprint of all future stamps | The same, if it had shown a gap of 256 |

**Even that left:** a death within a round trip or two of an answer. And any death in a heal while answers queue, the node is short of processor time, or the flood is over 3,000 tx/s, since no parities are asked for then.
Four stories in `deaths.rs` are expected to fail, such as `one_that_dies_as_it_supplies_a_heal_should_leave_none`.

**Ordinary life still fails.** The one run of that commit refused [90% of digests](../../decisions/deaths-in-a-heal.md#on-real-nodes), from a death outside any heal. That was not traced.

**Left to try:** send the question right behind each probe and split, as for snapshots. Or let a node from the dead peer's side search its own order for the fingerprint, which takes a new message.

An import was tried on four dead holders of a backlog: a dialler and a listener, with and without other payments among its stamps. It ended three debts within a second.
The fourth had a range without a fingerprint, and stayed. Left to try: an import from the debtor's own place is as good a proof as its return, but the API would have to carry that place.

## Where it has become worse

Neither was traced, so this page has them by their looks.

- The audit's `balanced` ends with nodes refusing, on `58c51d32` and `da6f7ea5`. `16d6c9c3` passed its one run.
- In world 9400200, six nodes in a line come back with old and empty folders. They then refuse digests for good: in 4 runs of 4 on `da6f7ea5`, and in one of `58c51d32`. `16d6c9c3` passed three runs, and `5d1a3c28` one.
  So the cause lies between those two, where `aeaba78d` made a dead peer's names last.

Without the wide parities, [three runs of ordinary life](../../testing.md#the-last-runs) refused 5.3, 4.9 and 63.6% of digests. Those had a release build and quiet cores, so they show no gain over the earlier ones.
