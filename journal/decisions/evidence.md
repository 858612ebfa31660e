# Keep only evidence that can be checked

**Status:** current, but [a differing hash stays owed again](all-that-was-shown.md). It has [sparser samples](sparse-samples.md) and no budget of IDs. This page tells of its first form, which was [held back](holding-back-gaps.md). It has replaced [debts](every-difference.md), [snapshots](snapshots.md), guesses and busy slices. [The protocol](../../docs/protocol.md#what-a-peer-leaves) has the rules, and `protocol/src/absence` the code.

**Problem.** One node's death could make all others refuse digests for two hours ([T33](../bugs/closed/T33-unproven-for-a-lifetime.md)). A node kept each hash in which a departed peer had differed. To prove one it had to guess which of its own payments that peer held, which seldom works.
In a trial of ordinary life on 24 nodes, 0.2.1 refused 55 and 60% of digests in two runs of three.

**Choice.** The holder says what it holds alone, and gives IDs from the end of its log. A departed peer leaves those, and counts, as *gaps*. Most end when the payments arrive, from anywhere. A differing hash alone leaves nothing.

**Left:** [T600](../bugs/open/T600-gap-though-nothing-is-lost.md), [W601](../bugs/closed/W601-holder-dies-before-it-has-told.md).

## Why it is sound

Take a payment that a departed peer had shown, and that never comes.

- **It was the peer's own.** Then the claim has it: by name, or in a range if there are over 16.
- **It came from a node that had gone, fallen silent or been the only peer, or it is from an earlier run.** Then the holder knew of no second live holder. It has listed all its IDs in those stamps, up to 4,096, or else marked the stamps as unlisted.
- **Its other holders went with the peer.** No node can know that in advance. Samples guard against it: all of the last 1,024, and a thinning share of those before. If the node was following the peer's log, the last listed ID and the landmarks count too. An unfinished lane whose samples have all come leaves its stamps until the peer is back.

Only the third rests on chance. It takes a holder and its live source, or three nodes of one side, that are lost together while the holder has other peers. With *m* lost among a backlog of *n*, no sample is among them at worst about `exp(-m × 64 / n)` of the time.
Two false receipts end a claim, and so does one false comparison for a backlog of over 8,192.

## What was tried

The oracle's *loss worlds* have a holder go for good just as it is compared. Debts gave no wrong answer in any. The trial was a patch to 0.2.1, and the next five ran in shadow beside the debts.

| Design | Worlds | Wrong | Needless, by gaps | By debts |
|---|---|---|---|---|
| The trial: 8 samples by age | 600 | 2 | 1 | 77 |
| Up to 25 samples, by age and by source | 240 of the four hardest kinds | 6 | 0 | 16 |
| That, and a gap for any uncovered link that had delivered old payments (`f97a0789`) | 200 | 0 | 46 | 24 |
| Dense samples, and that gap only after 1,024 (`4544d447`) | 500 | 0 | 18 | 57 |
| And samples for a listener that never probes, and no such gap for the link's first 30 s of stamps | 600 fresh | 0 | 6 | 63 |
| The same after the replay had replaced the stream | 600 fresh | 0 | 10 | 70 |
| In force, with the replay's cursor | 200 | 0 | 3 | |
| And the holder's lists and marks | 600 fresh | 0 | 17 | |
| The same, on seeds 30001000 to 30001599, which had guided the work | 600 | 0 | 7 | |
| And the first echo ahead of the IDs, as now | The same | 0 | 16 | |

The aim of 1% is not met. These worlds kill the holder just at its echo, which now lies between its mark and its IDs. Sending the IDs first for a small pool would mend the figure, and hardly any real network.

The oracle passed designs that were wrong. A second search (`stories/losses.rs`), by somebody who had not written the code, really loses payments and lists the worlds in which one is denied. Both designs deny in many, mostly where the holder died before it had shown anything. So what counts is where they differ.

| Design | Worlds with a loss | Only gaps deny | Only debts deny |
|---|---|---|---|
| Samples and the cursor | 1,040, and as many with twists | 34 and 28 | 8 and 12 |
| And the holder's lists and marks | The same | 10 and 11 | 13 and 18 |
| And a mark ahead of a long list, IDs that wait until a peer has a use for them, and saving at once | The same | 0 and 1 | 26 and 21 |
| The same | 2,124 fresh | 3 | 42 |
| And the three last cures below | The first again: 1,044 and 997 | 0 and 0 | 26 and 83 |

The first 34 had six causes, and later worlds three more. Each has a story in `losses.rs`:

| Cause | Cure |
|---|---|
| After a restart there were no samples from before the last thousand | All that an earlier run has left counts as held alone |
| Own payments whose only confirmer had died stayed confirmed | They go back to being held alone |
| On a thin line, 20 kB of samples held up the echo, so a holder that died had shown nothing | A mark goes first, and IDs wait for a peer that has probed or pulled |
| Lacking samples were not saved, so a crash lost them | They are saved once overdue, and lists at once |
| An unprobed dialler that had given any samples left only a wait | What it has not sampled is marked |
| A few were lost deep in a backlog, and another node brought all the samples | The holder's list |
| A probe leaves out the flood's slices, so what was stamped ahead into those was not marked | They count as differing whenever anything does |
| A circuit ended between its list and its first bodies, and so was never believed | A list or mark counts once the node has pulled through a carrier that it chose |
| A dialler's marks lay beyond the span of a node whose clock was 3 h behind | Its gap for all stamps then lasts |

On real nodes, 18 were upgraded from 0.2.1 under load with no loss and no lasting gap, and refused 0.8% of digests. In ordinary life 24 nodes refused 12 and 10%, and none did at the end. Of those refusals, 60 to 90% were for a peer that had been silent for under 10 s, as promised.

## Wrong guesses

- **The replay's cursor would close the case that samples leave to chance.** It does so only where a lane is open. Most of the wrong worlds had none: the backlog was short, or the holder died before one began. Only the holder knows what it holds alone.
- **A gap for each link that was never covered** refused twice as often as the debts did. Under load a cover takes seconds after the last delivery, and nothing but the peer can end such a gap. A cursor that stays after its lane has ended, and a gap after 1,024 deliveries, both hit newcomers in the same way, and were taken out.
- **Better-placed samples would do.** A peer that dies in mid-backlog has delivered a random part, and *k* samples all lie in that part about one time in *k* + 1.
- **A linked peer's unproven stamps could come from its evidence alone.** The status then said `partial: false` beside a slow peer with a backlog. So a linked peer that is slow still counts wherever it differs, and `Record` keeps its counts. That ends with the cover, so it cannot last.
- **A claim that stays open shows a slow peer.** A stream of late submissions keeps one open however promptly each arrives. Only a list or a mark counts.
- **A mark may take in a whole differing zone.** The newest zone runs to the end of the holder's span, which no comparison reaches. So a sliver a lifetime ahead was never covered, and 24 real nodes refused 63 and 71% of digests to the end. No story showed it. Marks now end at the last slice that is held.
- **A circuit's IDs can follow its first bodies,** as a link's do. But no link can end a circuit's gap, so they go ahead.
- **Samples have to go ahead of the first echo.** On a line of 60 kB/s with six links, three wiped peers then stayed ready for 3.6 to 4.7 s, against 0.8 to 2.2 s with debts. Now a short mark goes ahead, and the IDs follow.
- **IDs cost next to nothing.** The simulations were first run after the switch had landed, and eight failed. In a heal each link differs, so each got first samples and then all that had been pulled since: 4 to 10 B a payment, and starved heals took 36 s. An overload collapsed under inventories. Now all links share 100 IDs a second, with 16,384 saved up, and a later echo has 8 samples. Thinning those alone cured nothing. With 8,192, a story of a death in a heal left 8 refusing, where 2 are allowed. The figure was chosen by these tests, and the starved heals pass narrowly.
- **Asking other peers for a second witness** was dropped on paper. Among 60,000 nodes two neighbours of one node are seldom linked, so the word would have to be gossiped.
- From the trial: ending a claimed range by a few named payments denied payments after one death (seed 206308). No samples at all gave 3 wrong answers in 200 worlds. Counting a sent batch as held fails when reads do.

## The five stories that refused without need

A rehearsal of the switch (`bc5dc9dc`) had left these untraced. All pass.

| Story | Cause |
|---|---|
| `a_debt_ends_when_what_was_shown_has_expired` | A count that expired unmet kept all the gap's stamps. It now keeps only its own |
| `an_import_of_a_dead_peers_folder…` | A claim after damage named no last ID. The damaged slices are now read for one |
| `or_after_it_has_crashed_beside_that_peer…` | A linked peer's gap was saved without its IDs, so only its return could end it. They are now thinned to 4,096 in all |
| `once_many_faults_are_over…`, and the oracle's seed 7200864 | No cause of their own was found. They passed with the other changes |

## Costs

- A first `Samples` or `Inventory` is up to 50 kB on each new link that differs. The budget pays for about six at once, so **in a heal of a node with many links most get only a mark,** which lasts if it dies before it is covered. Under `--max-upload` they get a 32nd of the cap, and on a thin uplink a few at a time. What does not fit is marked.
- Over 11 sizes, a large backlog on a line of 1 Mbit/s takes 1.36 times what the line needs, against 1.26 with claims and IDs off.
- Whoever can dial a full node that is a peer's only way can leave that peer a lasting gap by a false mark. It took one valid payment before.
- Two stories of thin lines missed their limits ([T602](../bugs/closed/T602-two-thin-lines-since-gaps.md)).
- A migrated fingerprint can no longer be proven. A node that upgrades with one refuses those stamps until its peer is back or they expire.
- While a network has nodes of 0.2.1, each that dies for good with an open difference leaves a lasting gap.

## Where the switch stood

**It did not pass all tests.** Its best state was `9730092b`. The simulations were first run after it had landed, which left too little time. Run them, and `ordinary_life`, at every step.

The fixes were (a) 8 samples in a later echo, (b) the budget of IDs, (c) marks in place of IDs and no `Kept` while the network is late, with fewer requests under a heavy flood (`1758eccc`), and (d) [a cheaper replay](replay-timeline.md) (`5b1bedff`).

| Test | On the switch | What each fix did | On `9730092b` |
|---|---|---|---|
| `a_small_surge…` | 8.07 B, limit 8 | (a) 8.03. (c) 8.09. (b) passes | Passes |
| `chains_heal…` | 28.5 to 36 s, limit 24 | (a) 25.3 s. (d) 26.8 s. (a) and (b) pass | Passes |
| `nodes_with_an_eighth_of_a_core…` | 37 s, limit 30 | (a), (b) or (d) 34 to 35 s. All three pass with 16,384 saved up, and take 30.5 s with 8,192 | Passes, narrowly |
| `on_the_next_seed…` | Never heals | (a) nothing. (d) passes | Passes |
| `clients_that_keep_trying…` | Collapses, 197 B of control | (a) 162 B. (c) passes | Passes |
| `a_heavy_flood_that_is_seconds_late…` | Admits too few | (a) and (b) nothing. (c) passes | Passes |
| `comparing_on_32_links…` | Fails | Not measured apart | Passes |
| `a_crowded_network…` | Collapses | (c) passes | Not run |
| `a_thin_backlog_from_a_long_cut…` | Times out | Not measured | Not run |
| `a_fixed_set_of_seeds…` | Fails | (a) and (b) with 8,192 pass | **Fails:** seed 7 has 0.14% `busy`, limit 0.10 |
| `large_transactions_go_up_a_line_of_one_megabit` | 1.56, limit 1.5 | None moves it | **Fails** |
| `so_do_they_on_a_very_thin_line` | Seeds 182 and 216 | None mends it | **Fails** |
| `healthy_nodes_refuse_little_beside_restarts` | Passes | (b) with 8,192: 24.8% of digests, limit 10 | **Fails:** 12.2% |
| `a_listener_that_dies_as_it_supplies_a_heal_leaves_no_gap` | Passes from `e8df32f6` on, and failed with debts | Passes with (a), (b) and (d) at 8,192 | **Fails** |
| The search of losses, 4,000 worlds | 0 that only gaps deny, on `e8df32f6` | Still 0 with (a) and (b) | **1: world 830,** untraced |

The other stories, the oracle and the check of promises on real nodes have not run on `9730092b`.

**The lesson.** Full IDs on every differing link cost too much, and a mark in their place brings lasting refusals back. A budget only chooses between the two. What has to shrink is the evidence that each link needs. Two ideas were untried then:

- Give IDs only to a peer that pulls from the node. Give the others a handful, whose arrival shows that the side has been reached, and mark only what is held alone.
- Let a mark carry the last ID of the log there, so that it can end by arrival.

## Next

1. A peer that has supplied old stamps and was never probed leaves a wait of 30 s over all stamps, or a lasting gap if it had not given its samples. A peer with a claim could leave only its marks and samples. That is the largest avoidable cause of refusals [on real nodes](showing-gaps.md).
2. Catching up is not simplified. `readiness/` still has 4,100 lines, `denial/` 1,600 and `check/` 1,100, beside the 2,350 of `absence/`. The aim is one folder of 5,000.
3. A doubt is passed on by a countdown of five hops, and one that has decayed reaches fewer. So a far node's status can say `partial: false` too soon. One cause, a last word that came back as an echo, is mended. The rest is known only by reading.
