# The evidence in shadow, and the plan for its switch

**Status:** superseded by [the switch](evidence.md). While this was current, answers went by [debts](every-difference.md), and the gap tracker ran beside them only in the oracle.

**Problem.** One node's death can make all others refuse digests for two hours ([T33](../bugs/closed/T33-unproven-for-a-lifetime.md)). A node keeps each hash in which a departed peer differed. To prove one it has to guess which of its own payments that peer held, which seldom works.
In a trial of ordinary life on 24 nodes, 0.2.1 refused 55 and 60% of digests in two runs of three.

**Choice.** The holder says what it holds alone, and gives IDs from the end of its log. A departed peer leaves those, and counts. All but its claimed range end when the payments arrive, from anywhere.
In 1,200 fresh worlds that aim at it, gaps would have denied nothing wrongly, and left 16 with a needless lasting refusal, where debts left 133.

## The design

| Evidence | Sent | Leaves a gap that ends |
|---|---|---|
| Up to 16 names: own submissions with no confirmation after 1 s | In a `Claim`, at the start of a link and on change | When they arrive |
| Up to 4 names: for each peer, the oldest that only it has confirmed | The same, from what is left of a ration of one name a second | When they arrive |
| A range, if there are too many to name | The same. `Kept` gives receipts for what is pulled, so it is taken back within a round trip | By an import that lists its last ID |
| Samples, on a new link: the last 1,024 IDs that were flooded and the last 1,024 that were pulled, and of each up to 1,536 earlier ones, thinned by four at each step | Ahead of the first echo that differs there, or after the first such echo from the peer | When they arrive |
| Samples, later: what has been pulled since, the latest of 1, 2, 4 and 8 s ago, and each source's last late stamp | Ahead of each echo that differs there | When they arrive |
| Up to 64 counts | In the answers, as before | When they are reached |
| A peer has delivered over 1,024 old payments, no sample is still lacking, and some stamps were never covered | | Not by itself |
| A peer without the feature differs | | Not by itself |

Each gap also ends where its stamps expire, and where its own peer is back and covered. While an ID or count is unmet, the gap spans all stamps in which that peer differed.
A peer that would not say what it held leaves the same waits as before.

**Why samples suffice.** Take a payment that the departed peer had shown, and that never comes. If it was the peer's own, the claim has it. Otherwise it was admitted during a cut, or pulled from across one, so it is near the end of the log.
If it is among the last 1,024, it is named. If the backlog is longer, and a sample was still lacking at the departure, then that sample's arrival shows that another node of that side has been reached.

**What is left to chance.** All that is lost lies more than 1,024 back in the log, none of it is sampled, and either the node had under 1,024 from that peer or the last sample came from a node that had only part of the backlog. With *m* lost among a backlog of *n*, no sample is among them at worst about `exp(-m × 64 / n)` of the time.
That is a narrower promise than 0.2.1's, which is wrong once in millions. The replay's cursor closes it: see the plan. The oracle has not met such a history.
Two false receipts end a claim, and so does one false comparison for a backlog of over 8,192.

## What was tried

The trial was a patch to 0.2.1, with 8 samples by age. Its figures are its own. The others are from the oracle's *loss worlds*, in which a holder goes for good just as it is compared. Debts gave no wrong answer in any.

| Design | Worlds | Wrong | Needless, by gaps | By debts |
|---|---|---|---|---|
| The trial | 600 | 2 | 1 | 77 |
| Up to 25 samples, by age and by source | 240 of the four hardest kinds | 6 | 0 | 16 |
| That, and a gap for any uncovered link that had delivered old payments (`f97a0789`) | 200 | 0 | 46 | 24 |
| Dense samples, and that gap only after 1,024 (`4544d447`) | 500 | 0 | 18 | 57 |
| And samples for a listener that never probes, and no such gap for the link's first 30 s of stamps | 600 fresh | 0 | 6 | 63 |
| The same after the replay had replaced the stream, with the rehearsal's three mends | 600 fresh | 0 | 10 | 70 |

Of the 18, eight were of the unprobed listener and nine of an uncovered link, and the two changes ended all but one of those. Of the last 10, nine are of an uncovered link. The aim is 1%.

In 300 usual worlds, `4544d447` left 2 needless against 1, and the judge's one alarm was about a node of 0.2.1, which has no gaps. It now leaves those out.
A run of 800 more after the replay was stopped after at least 440. It had 3 needless against none, so **gaps refuse in some worlds where debts do not**, mostly by the claimed range of a holder that dies just as it has handed all on.
Its one alarm, 41085, is the judge's strictness: the node was still catching up with a linked peer, and the world passes with gaps in force.


## Wrong guesses

- **A gap for each link that was never covered** was the obvious cure for the trial's two wrong answers. It refused twice as often as the debts do. Under load a cover takes seconds after the last delivery, and nothing but the peer can end such a gap. At Kestrel's size it would also hit every newcomer one of whose 32 peers dies during its copy.
- **Better-placed samples would do.** With up to 25, by age and by source, both of the trial's worlds were still wrong, and four more. A peer that dies in mid-backlog has delivered a random part, and *k* samples all lie in that part about one time in *k* + 1.
- **Asking other peers for a second witness** was dropped on paper. A peer that had covered the dead one could vouch for it, but among 60,000 nodes two neighbours of one node are seldom linked, so the word would have to be gossiped.
- From the trial: ending a claimed range by a few named payments denied payments after one death (seed 206308). No samples at all gave 3 wrong answers in 200 worlds. Counting a sent batch as held fails when reads do.

## How the shadow is judged

`SEEDS=30000000..30000600 GAPS=1` on [the oracle](../../docs/simulator.md#the-search-with-an-oracle) has every node offer the feature. No answer goes by the gaps. They only cause visits and covers, as debts do.

- `GapMissing`: a node lacks a payment that it may not deny, a debt of its own or of a peer has a part in its refusal, no peer holds the payment, and no gap there or at a peer has its stamp. Where no debt has a part, both verdicts are the same.
- `GapNeedless`: it still has a gap when all payments have reached it and the time for settling is over. `Unsure` and `UnsureAfterLoss` are the same for debts.

With sparse samples this judge finds both worlds that the trial got wrong with its gaps in force, 30000445 and 30000596.
It cannot see what else would change once debts no longer hold up a catch-up. The rehearsal below does.

## The rehearsal

`bc5dc9dc` has every node offer the feature and answer by its gaps, and the next commit takes that back. It gave no wrong answer in 120 fresh loss worlds, nor in the six that sparse samples got wrong. Four of the 120 ended with a needless refusal.

A first form failed 46 of the 501 stories about readiness. It showed one wrong answer: a gap that was left while the node's clock was a lifetime behind ended at the wrong stamps. A catch-up also waited for samples, and what a disk gave back was not claimed. After those were mended, and the replay had come, only the 46 were run again. Eleven pass.

| The others | Stories |
|---|---|
| 5 expected failures now pass | Three in `deaths`, `debts::nor_should_its_stamps_stay_unproven`, and the oracle's `a_peer_that_has_gone_leaves_stamps_unproven_in_vain` |
| 21 pin `Saved::debts`. They stop there, so their later checks have not run on gaps | Thirteen in `debts`, by its two helpers that say "nothing is owed". `places_are_kept_with_a_debt`, `a_debt_is_recorded_with_the_answer…`, `and_what_a_departed_peer_with_fewer…`, `but_one_whose_disk_gives_a_payment_back…`, `but_not_by_a_clone_of_the_holder…`, `but_a_payment_that_only_she_held…`, and the two `but_her_parities_do_not_hide…` |
| 2 wait too long for a peer that is back as another, which step 3 is to mend | The two `…is_waited_for_only_for_the_time_of_a_heal` |
| 2 never end a circuit's gap when its payments come another way. A circuit has to carry samples | `nor_is_it_once_its_carrier_has_gone…`, `nor_once_a_further_carrier_has_gone…` |
| 5 seem to refuse without need, and are not traced | `or_after_it_has_crashed_beside_that_peer…`, `a_debt_ends_when_what_was_shown_has_expired`, `an_import_of_a_dead_peers_folder…`, `once_many_faults_are_over…`, and the oracle's seed 7200864 |

The other 600 stories, the simulations and real nodes have not run on gaps. Stories of thin lines are the likeliest to move, since a new link's samples take 4 s at 5 kB/s. Stories and cases that name `Snapshot`, or read `debt` lines of `state`, will need converting too.

## The switch

One commit turns `HOLDING` on and deletes the debts. Do these in order.

1. **Before it, convert the stories** that [pin the old mechanism](#the-rehearsal), so that they pass on both.
2. **Feed the replay's cursor in.** A replay delivers in the order of the log. So keep the last landmark or listed ID of each lane as a need, and call `covered` when a lane reaches the end. A long backlog then needs no luck, and `GapCause::NeverCovered` is left for circuits and peers of 0.2.1.
3. **Read gaps where debts are read.** `standing.rs` (`unproven`, `unverified_before`, `may_lack_in`, `doubts_for`, `owed_by`), `telling.rs` (the caveat, and the doubt for an awaited gap), `catch_up.rs` and `ahead.rs` (`certain()` becomes `is_awaited()`), `unpaid.rs`, `inherited.rs`, and the visits in `owing.rs`. `answer_by_gaps` in the rehearsal is the mapping.
   A gap needs three things that only debts have now: `is_back`, `is_borne_out`, and to stop being awaited 30 s after a peer that only resembles its own has been covered.
4. **Make gaps of the debts that are not of a link:** `Debt::forgotten`, `Debt::of_names`, and those of `outvoted.rs`. Each is `OpenGap::undescribed`, the first two without a peer. The wait for a peer that was out of sight, and `time_moved_back`, move with them. The oracle draws no wrong clocks, so only the stories judge this.
5. **Take a linked peer's unproven stamps from its account,** in `ahead.rs::unproven_by`: its claim, and its differences while an ID or count is unmet. `Record`'s counts then duplicate `Needs`, and go.
6. **Delete** `readiness/{prover,snapshot,kept_snapshot,busy_slices,landing,imported,debts,unproven,differences}.rs`, most of `owing.rs`, `holdings/earlier*`, `Verdicts`, and `TakeSnapshot`. That is about 2,300 lines. Answer a peer of 0.2.1 that asks for a snapshot with the refusal, type 59 with no fields.
   Keep `last_pool.rs`, `Still` and `Covered`: without them 8 of 28 stops warned in the trial. `cover.rs` keeps its test of one slice, by `holdings::is_subset`. `shadow.rs` becomes the glue, and `identity.rs` moves to `absence/`, so that the tracker need not be generic.
7. **Save them.** `Saved::gaps` is in memory only. Write it with `serde`, at most every 500 ms as `record_debts` does, and at once for a link's first gap. Save a gap of a linked peer without its IDs if it has over 64: as its range, ended by its peer's return. `state/debt_versions.rs` and the abridging in `saver.rs` go, since a gap is small. `lab/sim/src/protocol.rs` has to keep the new field.
   `start_shadow` walks the whole log for its last 1,024 IDs, and has to start near the end. The pledge knows which OKs no peer had confirmed at a crash, so seed the claim from it.
8. **Migrate** each `debt` line of `state`, and of `debts.txt` through the migration that exists:

   | In the line | Becomes |
   |---|---|
   | Key, address or pseudonym, places, run and way | The gap's peer, unchanged. `ff…` and `fe…` without a way are no peer |
   | `start:end:count` | An awaited `Unarrived` gap with that count, up to the line's end |
   | `start?end`, with or without a fingerprint | One `NoClaim` gap for all of them. It must not end by the fingerprint's count, which other payments can meet |
   | `until:slice` | An `Undescribed` gap that ends at that slice |
   | `ahead:…` | An outvoted peer, as now |

   A migrated fingerprint can no longer be proven, so a node that upgrades with one refuses those stamps until its peer is back or they expire. Say so in the changelog, with `tidewire forget debts` as the remedy.
9. **Show them:** `Relay::verdicts().gaps` goes into `may_lack`, with the peer and the age, and into `gaps=true`.
10. **Measure what has not been:** the bytes at the peak and in a heal, processor time, `lab/hostile` with false claims and floods of samples, and ordinary life on real nodes. A first `Samples` is up to 50 kB on each new link that differs. A salted hash of 4 bytes would halve that. `Needs` looks IDs up by reading their slice, 256 a tick for each link, with no budget across links.

While a network has nodes of 0.2.1, each that dies for good with an open difference leaves a lasting gap.
