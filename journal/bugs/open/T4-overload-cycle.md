# T4: admission reopened into the next collapse

- **Kind:** Late payments
- **Summary:** In a fivefold overload from many small origins, payments take 28 s at p99. Other fivefold overloads can take 16 s. *No fault needed.*
- **State.** Open for a surge from many small origins. Starved processors now [keep the 15 s with margin](../../decisions/overloaded-processors.md). The case `starved_nodes_deliver_late` is still allowed to fail, and has not been run since.
- **What you may still see.** `overload-small-origins.toml` takes 26 to 28 s at p99. A fivefold overload from the start, or one flooding gateway, can take 16 s. Thirty overloaded real nodes took 12 to 30 s under the old rules, and have not been measured since.
- **How it showed.** Eight real nodes under a quota of processor time, offered 24,000 tx/s, took 15 to 43 s at p99. `overload-patient-clients.toml` took 33 to 42 s.
- **Cause.** Traces of each node's pace, backlog and throttle, real and simulated, showed five:
  1. The alarm came after 4 to 5 s. While listeners' processors are the limit, the excess waits at the first hop, where no lag shows it.
  2. The safe rate after a short alarm was *above* the rate that had raised it, and the reserve was let in on top of the throttle's share.
  3. The alarm ended while a few nodes were still behind. Pulls cost more than the flood, so those never caught up. One had lost its upstream peers, and said nothing with 5 s of backlog.
  4. Listeners with backed-up links refused most pulls, to send them to other listeners, which did the same. One node pulled 80 to 240 tx/s for 6 s, where it could take 2,000.
  5. The usual rate counted what a full uplink had refused, so a surge became usual.
- **Fix.** In the same order:
  1. A flood that has risen to a plateau and lags is an overload (`admission/saturation.rs`), and so is a full uplink. Each is one vote.
  2. The safe rate is at most 85% of what raised the alarm. The reserve comes out of the share, and shrinks while the node is shut.
  3. For a minute after an alarm, one dialler in sixteen that is behind raises the next. For 30 s after it was shut, a node with a backlog says that it is behind.
  4. During an alarm a listener sends nobody elsewhere, unless it is a sole holder or drained.
  5. It counts what was let in.
- **Measured.** The eight real nodes took 6.4, 11.2 and 4.7 s at p99 on three seeds, and the scenario 9.3 to 9.8 s on four, with constants near the final ones.
  Thirty real nodes on four cores, offered 20,000 tx/s by clients that try for a minute, delivered all and kept their links, but took 19.6 s. That run has not been traced.
- **Test.** `clients_that_keep_trying_do_not_make_an_overload_late`, on twelve seeds [if asked](../../../docs/simulator.md), and one for each rule of admission in `admission/tests.rs` and `admission/throttle/tests.rs`.
  The fourth has `a_listener_whose_links_are_backed_up_sends_pulls_elsewhere_but_not_in_an_overload`. Each was seen to fail with its rule undone.
- **Cost.** The starved nodes accepted 200,000 to 275,000 in 35 s, and 280,000 to 330,000 before. For 30 s after a real overload strangers can [hold a node to its usual rate](../../../docs/threat-model.md#what-is-not-defended) under any flood.
  If the network recovers under an unchanged load, reopening is slow for 30 s.
- **Failed attempts.** A safe rate alone helped only in the simulator. Slowing down at a part of the flood's peak, or shrinking the share while the node lags: shares drifted apart, and `busy` outlasted surges by over 10 s.
  Letting half of the votes raise a second alarm missed the throughput of `overload-fivefold-start.toml`.
- **Attacked:** of the scenario's twelve seeds, 6 and 9 were still late, with 16.4 and 21.9 s, and 7 resumed late. Two more causes were found and fixed:
  6. A flood that was low only because the throttles had been shut passed for room, so they overshot the safe rate within seconds. Room now counts from 5 s after an alarm.
  7. Under a light flood, listeners took the next alarm for hearsay, and stayed open while nodes that only dial were behind. For 30 s after a node was shut, every alarm is now plausible.

  All twelve then kept every limit, with 7.8 to 12.6 s. The five other `overload-*.toml` that load the processors passed at 30 nodes and 8 links, on seed 1. See [H4](../closed/H4-false-alarm.md) for what strangers could do.
  The eight real nodes then took 8.9, 6.7 and **22.1 s** at p99 on three fresh seeds, and accepted 189,000, 228,000 and 169,000.
- **That load** is tried by `audit/cases/run BINARY T4`: the same quota, on links without delay, up to five times over. CI does not run it, since its verdict depends on the machine's speed.
  In its first run, on four cores that other work shared, one round took 10.9 s at p99 and the next **19.6 s**. In its second, the first round took **20.4 s**.

## The first seconds

- **How it showed.** With a quota of 0.025 of a core, eight real nodes took 10.7 to 28.6 s at p99, and over 15 s in six runs of eight.
- **Cause.** The late payments had been accepted in the first 3 to 5 s, before the alarm: up to 55,000 of them, which was 20 s of work. They waited on the links of the nodes that had accepted them.
  Listeners meanwhile saw only a mild lag, or none just after changing an upstream peer. Their flood had not risen but fallen, since serving clients took time from it, so the rule of the plateau never applied.
- **Fix.** A node that is past its deadlines for 30% of the time is behind as soon as the flood lags or a receipt is overdue (`Admission::is_starved`). That takes a heavy flood, and no catch-up.
- **Measured.** Side by side with the code before, p99 was 11.5, 12.2 and 13.8 s against 24.9, 28.6 and 26.1, and with larger quotas 6.3, 2.5 and 2.7 s against 13.4, 15.9 and 6.3. Two of those pairs had a quota that is given out every 100 ms, as a container's is.
  With the quota that 7,000 tx/s took, it was 4.3 and 3.1 s. At 7,000 tx/s on crowded cores, nodes were late for up to 28% of the time, and nobody was `busy`.
- **Test.** The stories in `starved.rs`, and two in `admission/tests.rs`. The simulator's processor keeps its deadlines however loaded it is, so its overloads do not show this.
- **Cost.** At 0.025 of a core the nodes accepted 5 to 25% less, and at larger quotas more. Nodes that are stopped for most of every 200 ms can be `busy` under a heavy flood that they would just have carried.
- **Failed attempts.** Shutting on an alarm whenever the node is short of time changed nothing, as the alarm was what came late. Starved nodes also take their uplinks for thin, and close links. Forbidding that in an overload kept the links, and made delivery no sooner.
- **What is left.** One starved listener among three sound ones raises no alarm, so only its uplink's window holds its clients back. What it accepted took 2 to 11 s at p99, and once **16.5 s**, nearly all of it before the first hop.
  A later run, at a fiftieth of a core, took **17.9 s**. After 20 s of mostly `busy`, the node stopped blaming its uplink for 7 s, and accepted about 3,900. Their first hop took up to 17.8 s, and the rest of the way under 3.
  With that window it asks for [more at a time](../closed/T23-late-behind-its-own-queue.md), and its answers then queued for up to 5 s. Not asking for more while it is starved was no better in four runs.
  Turning clients away while it is starved and a receipt is overdue gave 2 to 5 s in four, but would also make a slow node that is cut off `busy`.
- **Since [the new rule for the uplink](../../decisions/busy.md),** six runs of one starved node took 7, 9, 11, 15, 15 and **28 s**. In two traces the window came 3 to 4 s after the node was starved, with 0.4 and 1.4 MB queued, and stayed.
  The queue then drained at 5 to 150 kB/s. An announced batch passes through the node's backlog of input once more than a pushed one, peers ask for 64 at a time, and closing links had it all announced again.
  Nothing has been tried since. The node could refuse as soon as it is starved, is heard, and has 192 kB overdue, since a cut no longer looks like that. It must not make a [crowded heal](T37-long-heal-collapses.md) `busy`.

## What that rule does on crowded processors

Real nodes were run on two cores, side by side with the same build without the rule. The machine had other work, so runs differ widely.

- **A steady load.** With 18 and 24 nodes at 7,000 tx/s, the rule held on many nodes only where the network also fell behind without it. Three spinning processes on each core made none of ten nodes `busy` at 4,000 tx/s.
- **Stops.** Nodes that were stopped for 60% of every 100 to 250 ms were never `busy`. Stopped for three quarters of every 250 ms, they refused 5 and 57%, where without the rule they refused nothing and took 1.5 and 2.4 s at p99.
  That is left. How long the lag lasts does not tell it from an overload.
- **A heal.** After a partition of 6 s among 14 to 16 nodes at 7,000 tx/s, five runs of seven refused 33 to 47%. Without the rule, three of eight refused 11 to 35%, and all delivered in time.
  Comparing and serving take processor time at nodes that pull too little to count as catching up. In the traces those had nearly all lacked over 500 transactions just before, and nodes in the first seconds of an overload had not.
- **Failed attempt.** The rule rested for 10 s after a node had lacked so many by the word of its outbound peers, unless it had lately been shut. Four more pairs of heals showed no gain: one run refused 29% with that, and one 0.5% without.
  At 0.025 of a core, p99 was 22.6, 16.5, 9.9 and 9.2 s with it, and 17.0, 13.1, 12.4 and 10.7 s without. So **a heal on crowded processors can make nodes `busy`**, with the rule or without. No test shows that yet.
- **A catch-up, at a sixth of the peak.** Five real nodes of `f97a773` took 1,250 tx/s, half of it with wrong stamps, on a machine so crowded that their clients stalled for a third of the time. They refused 3% of requests as an overload.
  That came in bursts during the 35 s after two had restarted, one of them wiped, and in the 5 s after a heal. Those two also said that they were short of processor time, and the same seed passed with four cores to itself.
  So it is counted here, and not as [T25](T25-a-burst-on-cold-links.md), where processors have room. The record does not show which rule raised the alarms.
- **Strangers,** by reading only: no claim of theirs enters the rule. They can bring it about only with [work](T26-strangers-splits-take-a-core.md) that really starves a node, and one node raises no alarm.

## One starved node, after the last fixes

Two runs of seven missed the 15 s, with 17.3 and 37.9 s at p99, and so did two of five at `7837c82`. Everything arrived. In the first, the node reopened while it was still starved.
In the second it had 0.018 of a core. The late payments were accepted in the first 4 s, before it said `busy`, and some left only when it had time again. Why later ones overtook them was not traced.

## With the fair rate

[The fair rate](../../decisions/fair-rate.md) has replaced the votes, the throttle and the rule of the plateau, with their tests. In four runs, eight starved nodes took 5.6 to 12.3 s at p99, and one among sound ones 4.2 to 8.7 s.
Later runs took 21 and 23 s. With [a window on receipts](../../decisions/overloaded-processors.md#starved-real-nodes), a starved node no longer accepts thousands that it cannot send.
A heal now costs a node its usual rate only if the delay of new payments keeps rising beyond about 3 s, or if the node waits for a processor and that window is full. That was not tried on real nodes.

## At `1cf242ba`

`overload-small-origins.toml` takes 27.6 s at p99 on seed 1, and `busy` ends 15 s after the surge. `a_surge_from_many_small_origins_should_be_delivered_in_time` is expected to fail.
[The other overloads](../../decisions/fair-rate.md#measured-again) broke their 15 s in three runs of twenty.

## The fivefold surge on 32 links

`listeners_do_not_turn_away_the_nodes_that_a_surge_has_put_behind` used to run no seed. On its seed, delivery takes 16.9 s at p99, so it is expected to fail in that way alone.

## A failed attempt: one budget

With [one budget](../../decisions/one-budget.md) for the repair, the test of small origins still failed, and the fivefold surge on 32 links took 18.8 to 23.6 s in place of 16.9.
A hundred real nodes on six cores, offered ten times their 2,000 tx/s for 20 s, then delivered what they accepted in 25 to 28 s at p99. The budget was taken back. Nothing was tried that aims at small origins.

## A failed attempt: comparing on few links

With [permits in a crowd](../../decisions/crowds.md), the fivefold surge on 32 links still takes 16.9 s. A hundred real nodes with an earlier form of that took 34 s, 22 s and longer than the run after a tenfold surge. Small origins have 8 links in their test, where the rule is off.
- **In the checks of 0.3.0,** eight real nodes under a quota took 5.5 to 8.2 s at p99 in four runs, and **30.9 s** in one, in which 92% were `busy`. [That](../../checking-0-3-0.md#the-other-failures) was not traced. The case passed in both of its runs.
