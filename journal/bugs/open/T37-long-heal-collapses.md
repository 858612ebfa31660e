# T37: a heal that took over 20 s on busy processors collapsed

- **Kind:** Late payments
- **Summary:** With a fifth of a core for each node, a long heal can be late: 19 to 31 s with chains, about 40 s with very uneven sides, and up to 48 s with three. New payments can take 20 s meanwhile.
- **State:** open on crowded processors, and [fixed for a single node](#one-node-is-in-time-again). One cause is fixed, which came with the fix of [T7](T7-heal-short-of-processor-time.md), and [part of another](#bookkeeping-that-grew-with-the-links). The real case [still failed](#still-open) after each. After [the last fixes](#a-search-for-each-late-payment-and-a-window-that-shut) it healed in 32 and 38 s.
- **Test:** `heals::such_a_heal_should_take_thirty_seconds` is expected to fail: a simulated heal with a ninth of a core takes 32.9 s. Only real nodes show it with a fifth. Several tests that this page names went with the rules that they showed.
- **How it showed:** `fleet-partition.toml` on 80 real nodes and 16 cores, with `--set network.listening=0.45`. `4d7d72a` healed in 33.7 s. `f97a773` had not healed when the run ended, 48 s after the cut, and turned 11% of submissions away, or 60% on a noisier machine.
- **One cause:** Sweeps and readiness waited for a strained heal for 20 s at most, since the signs can be faked. Then all began at once, with every peer, on processors that had nothing to spare.
- **Fix:** Once the backlog has come at half the flood's rate for 10 s while most outbound peers' answers queued, and the node has been short of processor time, they wait for as long as the strain lasts, up to 90 s (`repair/strain.rs`).

  | Simulated, at a 14th of the peak | `4d7d72a` | Before | After |
  |---|---|---|---|
  | 80 nodes, 32 links, 0.135 of a core | 30.2 s | 40.9 s, with `busy` | 30.1 s |
  | 32 nodes, 8 links, 0.13 | 29.2 s | 36.9 s | 34.6 s |
  | The same with 0.115 | 36.9 s | Not in 48 s | 47.7 s |

  That was its first form. With [T12's fix](../closed/T12-overload-cpu-is-later.md) too, those heals took 28.9, 40.2 and 40.4 s without it, and 26.5, 37.2 and 38.3 s with it.

- **Test:** `on_the_next_seed_they_do_not`, and `or_for_ninety_if_the_node_is_short_of_time`. Both fail without the fix.
  `nor_do_they_begin_to_in_the_middle_of_a_long_heal` did too. It failed for a while after [W56's fix](../closed/W56-backlog-behind-a-peer.md), and its margin is small.
- **Cost:** A node that has been short of processor time, and whose own line, or most of whose outbound peers, are slow can have its readiness and some sweeps put off for 90 s, by anyone who feeds it that many old stamps.
- **Failed attempt:** Going by a single moment. The bursts of a jittery line passed for that, and a heal in `old_stamps_and_two_jittery_peers_do_not_make_a_heal_late` took 46 s.
- **Attacked:** With 2 to 5 jittery listeners of 8, and 150 to 400 old stamps a second. That showed [T42](../closed/T42-jittery-lines-pass-for-a-long-heal.md), whose fix added the condition on processor time after the table was measured.

## Bookkeeping that grew with the links

- **Traced** with `perf` and counters, on 26 to 80 real nodes and 8 cores. The simulator charges nothing for this work, so it never showed there.
- **Cause.** Readiness took about a quarter of the relay's thread during a heal, in three ways that 0.1.0 does not have:
  1. Twice a second, and again for each new debtor, it wrote out up to 512 fingerprints for each link as `debts.txt`. That was 13 to 16% of the thread.
  2. Each tick's status copied them all, only to find the first and the last: 1 to 7%.
  3. Each tick joined all peers' caveats anew for each peer. With about 60 links, telling peers took 13%.
- **Fix.** In the same order:
  1. **Undone.** A node that had been short of processor time saved long descriptions as one range, and new debtors at the next tick. That caused [T48](../closed/T48-brief-debts-prove-nothing.md) and [W60](../closed/W60-new-debt-saved-a-tick-late.md).
  2. The status reads them in place.
  3. The caveats are joined once a tick. Neither this nor the second changes any answer or message.
- **Measured,** with all three, in one overloaded network of 60 nodes and 32 outbound links, half of them with the fix, at 2,000 tx/s after a cut of 45 s. The three took 27% of the thread without it, and 9% with it.
  Listeners with it pulled about twice as much, and nodes that only dial about the same. That network was still `busy`. The status then read only the two ends of a description, which [T33's fix](../closed/T33-unproven-for-a-lifetime.md) no longer allows.
  Two whole runs of 26 nodes, with 18 links, showed no gain: 46 s with it and 41 s without, and no `busy`. The machine's speed varied by a factor of two.
  **Nor did 40 nodes with 18 links gain:** with it and without, they had not healed when the run ended, and 65% of the answers were `busy`. Those builds had no LTO, and took half as much time again.
  With LTO, such a run of `7837c82` had 38% `busy` and did not heal, and one of `4d7d72a` healed in 45 s with none.
- **Test.** `if_it_then_crashes_it_denies_nothing_and_is_whole_once_they_are_back`,
  `a_description_that_is_too_long_is_given_as_one_range_around_all_that_is_wanted` and `each_peer_is_told_all_words_but_its_own` guard the answers. No test measures the time.
- **Attacked:** With restarts in the middle of a heal, which showed those two bugs. In 94 stories of debts and caveats, and 12 random heals, each caveat and status was also worked out in the old way, and none differed.

## Still open

With the first fix, at `be8600c`, the 80 real nodes had again not healed when the run ended, and 40% of the answers were `busy`. Two more were tried, once each, and were no better, so they were not kept:

- Waiting for 90 s whenever the node has been short of processor time. The harness called that run overloaded.
- That, and counting such a shortage as strain by itself.

In both, `busy` began some 10 s after the heal, before any limit had run out, so there was another cause. The backlog fell steadily, from 310,000 at the mean node to about 50,000 when the run ended.
The runs do not show that the rest arrived. They were made on different machines, and `4d7d72a` was run only once.

Traces of 30 to 80 nodes on 8 cores, with most of the bookkeeping or without, show how the `busy` comes about. It is admission's, and hardly ever the uplink's:

1. Within seconds of the heal the processors are full, and a fifth to two thirds of the nodes fall behind the flood. Some are also [starved](T4-overload-cycle.md#the-first-seconds), which counts the same.
2. Such a node says that it is behind until its whole backlog has come, and so does any with a backlog that has been shut. So the alarm lasted for the rest of every run in which it came.
3. That freed little for the heal, since the clients that tried again took time of their own from the same cores.

Admission was left as it is, since [real overloads](T4-overload-cycle.md) need those rules. In the simulator, most of what is left comes from sweeps and readiness. With both switched off, the case below took 31.4 and 31.8 s on two seeds,
against 36.1 and 33.0 s, and 29.2 and 29.9 s for 0.1.0. Switching off the newer rules for pulls as well gained one more second.

`nodes_with_an_eighth_of_a_core_heal_in_thirty_seconds` was expected to fail, and now passes. It shows a heal that 0.1.0 made in time, but not the `busy`.

## The cliff

- **Traced** on 41 to 45 real nodes and 9 cores. Nodes that were short of processor time went on pulling, and fell behind the flood: 46 times in one run, against at most once with 0.1.0.
  They then had to pull the flood too, and raised the alarm. Debts took 7% of all cores, and the rest of the bookkeeping 10%. A standing queue could also pass for the path, which ended the strain after 20 s.
- **Fix, in part.** A strained node that has had to wait for a processor is *starved* (`repair/strain.rs`). It sweeps nobody, and until it has caught up it begins no pull while its flood lags.
  Such a wait also counts as severe strain. The lines of `debts.txt` that have not changed are reused, and are saved as soon and as exactly as before.
- **Measured,** with a first form of that, which kept one pull open and also probed less often: three runs of three healed a cut of 90 s, in 37 to 40 s and with next to no `busy`. Without it neither of two healed, and 0.1.0 took 27 to 36 s. So the promise is still broken.
- **Test.** `a_node_is_starved_only_while_a_backlog_keeps_coming`, `or_for_ninety_if_the_node_is_short_of_time` and `long_lines_are_reused_only_for_the_same_items`. They show the rules, and not the heal.
- **Cost.** For up to 90 s, what only a sweep would find waits at a starved node.
- **Left out.** Probing at the quiet pace. In the simulator, with 0.115 of a core, nodes fell behind 5 to 12 times a run with that and their sweeps, and 0 to 3 times with neither change.
  It would also have a node hear later what its peers hold. Refusing peers' pulls while the flood lags gained nothing there. Those runs differ by seconds after any change to the protocol.

## After the last fixes

The 80 nodes were run once more, at `a518355`, while other cores of the machine were in use. They had not healed when the run ended, and 64% of the answers were `busy`.
- **On 80 real nodes** (`408cbd72`, one run each, in turn): healed in 37.0 s with 11 answers `busy` of 909,000, and **fresh** was 14.1 s. 0.1.0 healed in 24.8 s. So it no longer collapses, and is still late.

## On a quiet machine

- **Traced** on the 80 nodes. All 16 cores are full until most nodes are done. The slow ones are the listeners, whose relay threads get a sixth of a core each, and serve three times as much as they pull.
  For the same progress the relay threads take a quarter more than in 0.1.0. About a third of that is the debts, and the rest is spread over a dozen functions.
- **Variants of `ffa4a676`,** one run each, so they are only hints:

  | | Heal | `busy` |
  |---|---|---|
  | As it was | Not in 48 s | 28% |
  | One pull stays open while the flood lags | Not in 48 s | 42% |
  | That, and probes at the quiet pace | 33.6 s | 71 answers |
  | No debts are saved | 31.2 s | 550 answers |
  | All three | 38.5 s | 5% |

- **Fix, in part.** `debts.txt` is now written out on another thread, as soon and as exactly as before. No test shows that but the real case. Two runs then healed in 32.7 and 38.0 s, with no `busy`.
- **Failed attempt.** The quiet pace again made a simulated heal take 44 s, with `busy`, and was left out.
- **Next.** A node that falls behind the flood takes nothing new until its whole backlog has come. That made **fresh** 31 s in the second run.
- **At `203d670a`,** one run on a machine whose processors were held up now and then: 46.9 s, 2% `busy`, and some payments had not arrived when the run ended.

## A queue that passed for the path

- **Traced** in the simulator, with 0.115 of a core. Nodes fell behind the flood only from 20 s after the heal on, and all only dialled and had time to spare. Their upstream peers' answers took a second.
- **Cause.** A pull's window shrinks with the time for which it has queued, beyond the least round trip. That is measured anew every 10 s, so at a starved listener its own queue became the path.
  Its windows then widened, which lengthened the queue, and so on.
- **Fix.** A starved node keeps its least round trips.

  | Six seeds | Heal | **fresh** | Nodes that fell behind |
  |---|---|---|---|
  | Before | 35 to 42 s | 5.2 to 12.9 s | 24 |
  | After | 33 to 44 s | 2.8 to 4.5 s | 1 |

  So what is new is no longer late there. The heal itself is no faster.
- **Test.** `nor_do_they_begin_to_in_the_middle_of_a_long_heal`, which was expected to fail.
- **Cost.** If a path really grows longer just then, pulls over it are slow until 10 s after the strain.
- **Failed attempts,** on the same seeds, none of which made a clear difference: never falling behind while starved; holding back, cutting short or refusing peers' pulls while the flood lags;
  pulling the newest while behind; and sparing peers for longer.
- **Also.** Nodes that had finished then pulled on speculation from those that had not. They no longer do while such a peer says that it is catching up and its answers queue, and leave that to the sweeps.
  The same six heals take 8,000 to 24,000 sketches, where they took 13,000 to 31,000. The same test failed without that.
- **On real nodes it has not been seen to help.** With 38 nodes on six cores, which are too few, the heal collapsed alike with the least round trips kept and without. So did the 80 nodes, on a machine that was busy with other work.
  The profile showed that each pulled payment had all records gone through, for 6% of the relay's threads. That is now done once for each slice of a batch, with the same answers. No test measures it.
- **Next.** That search still had 2% of all samples among the 80 nodes, and allocation 7%.

## It has grown worse since `de78f2c9`

On one quiet machine, in turn and once each, `de78f2c9` healed in 30.9 s with no `busy`, and `4adbed13` in 47.8 s with 9% `busy`. Seven runs of the commits between, on two other machines, all collapsed.
The cause was not known then. Switching off the least round trips, conduits, the floor for crossing backlogs or the unresolved ranges did not help. Not ruled out are the rest of `714219d5`, T55's fix, and N41's trail.

Eight more runs on one machine showed that `de78f2c9` collapses too while the machine is slow. While it was quiet, that healed in 33.6 s and the later code in 42.5 s. Nodes fell behind the flood 4 times with the one, and 58 with the other.

## A search for each late payment, and a window that shut

- **Traced** with `perf` on 32 to 40 real nodes and 8 cores, on a machine whose speed varied twofold. So only shares of the profile, and halves of one network, were compared.
- **Causes.**
  1. Since `714219d5`, each payment that the flood brought late had all records gone through. That was 3% of all cores, and the later the flood, the more. Only the pulls had been cured of it.
  2. Debts were copied three times for each save, and written number by number: 7%. What linked peers leave unproven was worked out in full at each tick, and anew for each peer: 1.5 to 3%.
  3. A window is twice what a peer has delivered in a quarter of a second. So it shuts once answers take over half a second, whatever the node could carry. The node then falls behind, and dismisses its downstream peers.
     The simulated heals of the tests hide that, since at a 14th of the peak the floor alone is nearly enough.
  4. While the flood is late, every look at the newest zone differs in every slice. Comparing took a tenth of all cores.
- **Fix, in part.** In the same order:
  1. That search is made once for each slice of a batch, and not at all once the timeout has been renewed. It now takes 0.2%.
  2. Debts take 4%, and the rest 1%. Neither this nor the first changes any answer, message or file.
  3. Under strain, an upstream peer may owe what the node admits in an eighth of a second, up to 1,024. That is only if it is starved, or admits more than the flood offers.
     Without that condition a thin downlink fetched much twice, which `a_node_that_cannot_read_the_whole_load_falls_behind_alone_and_fetches_nothing_twice` showed.
  4. A starved node with over 8 outbound peers looks at the newest zone as often as one with 8, and by counts half as often.
- **Measured,** with first forms of the last two. In the simulator, with 30 nodes at the peak and 0.11 or 0.14 of a core, nodes fell behind 5 and 2 times without the floor, and never with it. **fresh** fell from 6.0 and 4.7 s to 3.5 s, and the heal was no faster.
  In one overloaded real network, the half with a floor of 4,096 fell behind 0.4 times each, and the other half 2.5 times. It also got three times the duplicates, hence the lower limit.
  With the fourth, and counts a quarter as often, comparing fell from 8% of an overloaded network's cores to 5%. That network collapsed either way.
- **On the 80 real nodes,** on one machine and in this order. Its speed seems to have varied, and the third fix did not yet spare thin lines.

  | Fixes | Heal | `busy` | **fresh** | Times behind |
  |---|---|---|---|---|
  | 1 and 2, as the machine's first run | Not in 48 s | 42% | | 119 |
  | All | 32.4 s | 3 answers | 7.8 s | 4 |
  | `de78f2c9` | Not in 48 s | 36% | | 126 |
  | 1 to 3 | 38.8 s | None | 26.0 s | 6 |
  | All | 38.0 s | None | 8.1 s | 5 |
  | 1 and 2 | 37.4 s | None | 15.0 s | 13 |

  So with all it did not collapse, and what is new came in time. The heal is still late.
- **Test.** `a_node_whose_answers_queue_for_a_second_in_a_heal_keeps_up_with_the_flood` fails without the third. `a_starved_node_with_many_peers_looks_at_the_newest_zone_as_often_as_one_with_eight` shows the rule of the fourth. No test measures the time.
- **Cost.** Under strain, an upstream peer that withholds delays more at a time, and one that stalls causes more duplicates. A starved node with 32 outbound peers hears of what only one of them holds after about 8 s in place of 2, and of a backlog there within 16 s in place of 8.
- **Failed attempt.** Fewer trials of upstream peers under strain. Simulated nodes then fell behind twice as often.
- **Next.** Once admission has shut, any backlog counts as being behind, so in a heal a moment's alarm lasts to the end. Clients that try again then took a quarter of the cores.
- **At `a0269a96`,** two runs on one machine: 24.9 s with no `busy`, which kept every promise, and 40.5 s with 0.12% `busy` and **fresh** at 26.6 s. In the latter the machine was held up now and then. So it stays open.

## Since the stream

With [the stream](../../decisions/stream.md), which replaces `strain.rs`, the 80 nodes healed in 31, 35 and 36 s, with new payments at 8 to 9 s at p99. On 12 cores they were not done in 48 s, and new payments took 35 s. So it stays open.

The simulated heal on 0.13 of a core takes 25 to 34 s, by the seed and by small changes elsewhere. Its test passed for some commits, and is expected to fail again, with 32.6 s.

[Later rules](../../decisions/one-thing-at-a-time.md#results) have the present figures, and the simulated heal on an eighth of a core is in time. But [640 nodes on 16 machines](../../decisions/full-size.md) did not heal at the peak, so this stays open.

## One node is in time again

One node on 100 Mbit/s took 40 to 50 s with chains, where `c1710f9c` took under 30. That was found by testing of heals, and is fixed: [the decision](../../decisions/chains-in-a-heal.md) has the causes, the failed attempts and the costs.

- **Test.** The five stories of `long_heals.rs`, which took 35 to over 60 s, and the case `heal_starved_by_newest_orphans`.
- **Still open.** Eighty nodes on 16 cores take 33 to 44 s with chains, 38 s with three sides, and 57 s where a tenth of them hold all of the backlog.
- **Next.** Nodes that are still catching up become first hops of busy origins, and then take all their new payments as orphans. Why they are chosen was not traced.

## Less waste on crowded processors

[A trace and a profile](../../decisions/crowded-heals.md) found four more faults, and one in the harness, which had timed its own lag on few cores. That page has the figures.

- **Test.** `in_a_congested_catch_up_new_orphans_are_paid_for_and_samples_do_not_grow_with_the_links` and `no_round_is_used_up_amid_a_heal` show two of the rules. Only real runs show the other two.
- **Still open.** With builds of the dev profile, 80 nodes take 39 to 42 s with chains and 36 to 40 s without. `16d6c9c3` takes 55 to 57 s, and 44 s or more.
- **Apart from this,** a node that joins empty on a slow line gets new payments late ([T315](T315-empty-node-on-a-slow-line.md)).

## In step

[Nodes that finished early](../../decisions/heals-in-step.md) slowed the others. Eighty nodes with chains now take 30.6 s where they took 43.9, with uneven sides 42.5 s for 50.7, and with three sides 47 s as before. That page says what stands in the way.

- **Test.** `a_new_link_takes_no_old_ones_place_until_it_has_had_time_to_show_a_backlog`, `orphans_keep_their_limit_beside_a_catch_up_that_the_flood_outruns` and `only_a_starved_replay_holds_back_a_follower_that_is_ahead` show three of the rules. Only real runs show the time.
- **Cost.** Whoever feeds a congested node old stamps can delay its batches by 100 ms. If it is also short of time, 2,000 a second make it tick less often, and slow its followers until they turn elsewhere.
