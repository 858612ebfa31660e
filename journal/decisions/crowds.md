# Comparing on few links while answers queue on many

**Status:** superseded by [the mark](the-mark.md).

- **The problem.** A hundred nodes with 32 links on six cores collapsed at 2,000 tx/s, with no fault, and stayed so. With 8 links they did not ([T180](../bugs/open/T180-starved-machines-stop-answers.md#the-collapse-at-32-links)). [One budget](one-budget.md) had been tried, and taken back.
- **The design.** A node whose echoes queue is *in a crowd*. It then compares only on links that have a permit, and a prompt echo earns one (`reconcile/crowd.rs`).
- **The number.** With no fault, needless `busy` fell from about 90% to 0. **A pause of half the nodes still collapsed in one run of three.**
- **The choice.** It is the only option tried that ends the collapse without a fault, keeps the bound under siege, and lets nodes become ready. A node with 16 outbound links or fewer, or a flood under 300 tx/s that is not slow, behaves as before.

## What fed the collapse

Each node counted its messages by kind, and `perf` sampled the six cores. A calm network sends 14,000 packets a second.

1. **The trigger was a countdown.** After a common start, each node's Unfed falls from 16 to 0, and every step went to every link. That made 26,000 to 28,000 messages a second, just as the load began.
2. **Comparisons kept it going.** Once the flood is late, every two nodes differ. One rotation of the probes, 2 s, leaves differences on all links, and offers leave them on the inbound ones too.
3. **Most of what those cost is no message.** With packets rationed to 18,000 a second, the cores were as full as before. Trying parities took 7% of them, going through claims 10%, saving debts 6%, readiness 4% and names 2%.
4. **Then came pulls in vain:** up to 13,000 a second, with 400 batches of bodies in answer.

So the cure is to make no such differences. Rationing what follows from them comes too late.

## The rule

- Three echoes in a row from outbound peers that have each queued for 50 ms make a crowd, for 3 s. So does a pause of the node.
- Probes on other links than those with a permit are pings, and proofs and passes wait. A prompt echo gives a permit to its link and to the next few inbound ones. The best supplier, a circuit and a peer that is stopping always have one. The rest share four a second.
- Walks and pulls go on with those, and with peers whose last echo was prompt. While every outbound peer reports a slow flood, they also do with the last eight to have had a turn. So the node repairs as one with eight links does.
- A doubt, an unfed or a caveat that grows leaves at once on every link. Taking one back waits for a permit or an echo. Questions, replies, checks, names, debts and handovers are not held back.

**Peers can stage a crowd, and gain little.** A prompt honest peer gets a ping in its turn, and the comparison as soon as it has answered. Its pulls never wait.
Unless every outbound peer reports a slow flood, a crowd lasts 20 s at most, and a quarter of the time.

These go with it:

| Change | Why |
|---|---|
| A busy node tells eight peers in a tick that its Unfed has fallen a little | Each goes by the least that it hears, so the countdown still spreads |
| An upstream peer may owe 1.5 s of the flood, and announcements wait 2.5 s longer | The window shut once answers took half a second, and the node then gave up the flood |
| Reports are 10 ms apart for each link, and backpressure stands for 30 ms for each | They had made up to 13,500 messages a second, and now make 3,000 to 5,600 |
| Batches and ticks are as rare as beside a heavy stream | A fifth fewer ticks |
| A new limit on clients starts with 2 s of their usual rate, up to 32 kB | After a pause, the limit refused 0.05 to 0.2% of a steady load |

## Real nodes

Five networks ran side by side on a VM of 32 AMD cores, each on six, in a development build and without reads. The faults are [those of the earlier attempt](one-budget.md#real-nodes). The harness shares those cores, and its own verdict on overload was not kept.

    taskset -c 0-5 tidewire-lab testnet scenarios/peak.toml --nodes 100 --rate 2000 --duration 60s --data-dir /dev/shm --set 'drain="15s"' --seed 9201

These are of `22eb5d76`. The host kept the VM waiting for 55, 3 and 20 core-seconds in the three rounds.

| Seeds 9201, 9202, 9203 | Needless `busy`, % | p99, s | Overhead, B |
|---|---|---|---|
| No fault | 0, 0, 0 | 1.0, 1.1, 1.1 | 6.4, 6.6, 6.2 |
| Half pause | **78**, 0.04, 0.07 | **Never**, 4.4, 7.7 | 51.0, 10.7, 13.3 |
| The same with `--outbound 8` | **0.82**, 0.02, 0 | 3.3, 2.7, 2.6 | 8.8, 8.5, 8.6 |
| A tenth restart | **0.74**, 0, 0 | **12.6**, 1.9, 2.0 | 11.1, 7.2, 7.8 |
| The same with `--outbound 8` | 0, 0, 0 | 1.7, 1.2, 1.1 | 6.7, 6.6, 6.9 |

**The first pause still collapsed:** 31% were never accepted, and 2.2 million deliveries were missing 15 s after the load had ended. That run was not traced.
In the first restart with 8 links, where the rule is off, **a node was ready while it lacked something.** The details were not kept, and three more runs of that seed did not repeat it.

An earlier form had neither the longer wait for announcements nor the eight links that are followed up. The host's waits were up to 9 core-seconds in its first three rounds, and 14 to 33 in the others.

| Needless `busy`, %; p99, s | `5d1a3c28`, seeds 9101 to 9103 | The earlier form, on the same | On 9201 to 9203 |
|---|---|---|---|
| No fault | 95, not kept, 90 | 0, 0, 0; 0.9, 1.0, 1.0 | **56**, 0, 0; 7.2, 2.6, 1.1 |
| Half pause | 94, 95, 85; never | **23, 2.7**, 0.01; **27.5, 20.3**, 4.1 | **74, 49, 0.15**; 8.5, **24.3**, 8.0 |
| A tenth restart | 92, 95, 93; never | 0, 0, 0; 3.1, 2.8, 1.5 | **0.16**, 0, 0; 7.0, 2.0, 5.0 |
| A tenfold surge | 89, 84, 79; 21.2, 8.6, 9.1 | 0, 0, **19**; **34.4, 22.2, never** | |

After the surge, `5d1a3c28` never served everyone again, and the earlier form did after 12 s, 15 s and **never**. It accepted two to five times as much, and **delivered that later.** The last form was not run with a surge.

On five cores a pause gave 3.3% and 17.8 s, and nodes gave up the flood seven times. With the two later changes that was 4.3%, 16.0 s and once.
Those cores relay only about 2,500 tx/s. Saving debts still took 6% of them, and reports were a fifth of the packets. Those are what to try next.

## What it costs

- In a crowd, a miss that only a slow or an inbound peer holds is found later. An outbound link has its turn every 16 s, and one of 80 inbound links every 40 s, if no echo is prompt.
- A node that has been paused under load covers its peers in one rotation of the probes, and not all at once.
- A listener's alarm can be up to a second later, once it is in a crowd.

## Crowds that may be jitter

Lines that jitter make a crowd with no processor short. That put off [a returning dialler's backlog](../bugs/closed/T294-crowd-puts-off-a-heal.md) and [a paused node's proofs](../bugs/closed/T295-crowd-keeps-a-node-unready.md).

Both now need no turn while nothing but echoes shows a delay. So for 20 s, fewer than a third of the outbound peers must have reported one, and the node must not have been strained or behind. After a pause of its own, it gives them a second to report. A network that really is late thus keeps the rule as it was.

These are the runs above, on the same kind of VM, with seeds 9301 to 9303, and for pauses also 9311 to 9313 and 9321 to 9323. Each row of a change took turns with the row above it. A collapse is over 40% `busy`.

| | No fault: `busy`, %; p99, s | Half pause: collapses | `busy` in the other pauses, % |
|---|---|---|---|
| `58c51d32` | 0, 0, 0; 1.4, 1.1, 0.9 | 3 of 9 | 0.04 to 3.7 |
| *Dropped* (`4d3bad11`): new links get two more permits a second in any crowd, and a delay is remembered for 1 s | 0, 0, 0; 1.0, 1.0, 1.1 | **5 of 9** | 0.5 to 14.9 |
| `58c51d32` again | 0.05, 0, 0; **35.5**, 1.1, 1.0 | 7 of 9 | 0.04, 1.5 |
| **As adopted,** with the fix of T293 | 0, 0, 0; 1.0, 0.9, 2.9 | 5 of 9 | 0 to 0.10 |

The machine matters more than either change: the host kept the VM waiting for 84 core-seconds in the third row, 25 in the fourth, and under 8 in the others. So these runs show no harm from what was adopted, and no gain.
Nor do they prove the first form worse. It was dropped because a count showed that it acts in a real crowd: in one run with a pause, 791 links came up at nodes that were in one. That count has no times. By its order, the adopted rule let proofs through only at the common start.

In a collapse, none of the paused nodes was ready again by the end of the run. One of three restarts of a tenth also collapsed at `58c51d32`. Restarts were not run with the adopted form.

**A wrong guess** was that a network in which nobody restarts makes no new links. Why it makes so many was not traced, and is a lead for the collapse.

## What lost

These are single runs of `crowded.toml` on six quiet cores, shortened, with seed 1 and a development build. The variants were switches in a traced build, and were not committed.

| Tried | `busy` | p99 | Why it lost |
|---|---|---|---|
| Fixed rations of 24 notices, 8 proofs, 8 pulls and 12 splits a second, with the wider window, rarer reports, and the repair kept behind any late flood | 15% | Never | The probes still made differences on every link |
| That, and only pings while three echoes in a row queue | 0.04% | 3.1 s | Slow peers could stop all comparing. No paused node became ready |
| The same without rations for pulls and splits, or the late flood | 0.10% | 4.0 s | The same |
| Permits that one comparison uses up, with no limit on pulls | 0.30% | 9.3 s | 6,000 pulls a second raced the flood. Rations kept all nodes unready for over 14 s |
| Only the wider window and rarer reports, twice | 85%, 79% | Never | |
| **Permits for a time,** 2.2 s | 0.07% | 4.5 s | On seed 2, 0.20% and 4.0 s, against 0.05% and 3.4 s with the 0.7 s that was kept |

## Wrong guesses

- **That packets were the cost.** They are in the first two seconds. After that it is the state that comparisons leave.
- **That a node can tell by its own deadlines.** At the worst of the collapse only four nodes in ten were short of processor time. The queues stood in the listeners and the harness's wires.
- **That following slow links up was harmless.** Attackers then held the honest peer's slices, and a payment took 8.1 s in place of 5.6. It now takes a crowd that they cannot stage.
- **That the shorter countdown was harmless everywhere.** It moved `children_that_set_out_late…` to 0.13% `busy`, and a sole holder's new payments to 10.19 s. It now applies only where a crowd is possible, and both pass.
