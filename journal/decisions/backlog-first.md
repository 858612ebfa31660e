# Fetching the backlog first after a start

**Status:** current. It continues [where-the-time-goes](where-the-time-goes.md) and [the-mark](the-mark.md).

- **The problem.** Among 20,000 nodes, the 78 of a machine that had lost power took 26 s to catch up, where the limit is about 1 s. That was all of the miss in delivery, and every peer's reads waited for them.
- **The choice.** For up to 15 s after its start, a node that is behind and short of processor time does nothing for each of its peers that can wait. Above all, a listener leaves new diallers in the kernel's queue. Once the backlog is in, it covers all its peers at once.
- **The number.** On 16 rented machines, a draft had a machine's 80 nodes back in 11.8 s at 2,000 tx/s, where that had taken 22.8. In [a rehearsal](#the-rehearsal) they now have their backlog after 6 to 7 s, and had not after 19. On slower cores [it is 19 to 27 s](#the-final-code), where 0.2.1 takes 33 s or more.
- **The misses.** The limit is about 1 s. The rehearsal's nodes are ready only after 10 to 12 s, and their peers still refuse up to a fifth of the run's 404s. [What is left](#what-stands-in-the-way) is processor time.

## The rehearsal

Twelve of 96 real nodes share a core of which half is stolen. They are killed together for 4 s, at 1,000 tx/s and 32 links. Four of them listen, and have 127 links. Each then gets about 3% of a core, which is about what it got on the rented machine.

    taskset -c 0-7 tidewire-lab fleet local scenarios/fleet-twenty-thousand.toml --nodes 96 --rate 1000 --stolen 50,0,0,0,0,0,0,0 --seed N
        --warm-up 3s --duration 22s --set 'drain="5s"' --set 'load.reads_every="5s"' --set 'fault=[{kind="kill",at="4s",lasting="4s",share=0.125}]'

## Where the time went

This is a profile of that core for 12 s after the restart, with `483dbc6d`, 20 of 160 nodes and a fifth stolen. The shares are of the core, of which the nodes had about 60%.

| Work | Share | Why |
|---|---|---|
| Ticks | 14% | Each goes through every link's claims, counts and samples, and they all have some |
| Saving the state | 14% | A node that is catching up saves what each linked peer would leave: 200 to 500 kB, several times a second |
| Messages, but for bodies | 10% | |
| Sockets and handshakes | 13% | |
| **Taking in transactions** | **2%** | |

A trace of each second showed more than the profile did. A listener's thread ran for 25 ms a second, in about eight stretches.

| In one second, as a rule | A listener | A node that only dials |
|---|---|---|
| Ticks | 8 | 6 |
| Messages read | 150, of which a third were questions | 250 |
| Messages with bodies | **2 to 4** | 30 to 90 |
| Transactions gained, of 1,000 that were made | **30** | 700 to 3,000 |

So the listener never began. Four things kept it from that.

1. **Its diallers came first.** Each of 94 cost a handshake, a first echo with samples, offers, pulls in vain and a save. From then on each asked it all its clients' questions.
2. **History waited for leisure,** and there was none. Two batches got through in each round of all the links, and the link's echoes waited behind them.
3. **The replay's window closed,** since it takes any delay for a full line. So those batches had ten transactions each.
4. **Each stretch of 3 ms began with a tick of 2,** since over 100 ms had always passed.

Nodes that only dial had everything after 11 s, and still were not ready 15 s later. The flood's old announcements had put their mark 8 s back, and the aftermath of the replay allowed one proof in 2 s, for 32 peers.

## Each change by itself

These are single runs of the rehearsal on a busy machine, with each change behind a switch in a traced build, which was not committed. Times are to the last node. *Ready* is in whole seconds, from the trace. 404s and digests are of the whole run, and vary much.

| | Seed | Has the backlog | Ready | 404s; digests | Overhead |
|---|---|---|---|---|---|
| No change | 2 | Never, and half in 12.1 s | Never | 50%; 54% | 23.0 B |
| All | 3 | 6.2 s | 10 s | 82%; 98% | 16.3 B |
| That, without telling peers that it is late, **as chosen** | 3 | 6.4 s | 12 s | 99%; 93% | 15.3 B |
| Without rarer ticks | 3 | 7.1 s | 13 s | 83%; 98% | 16.1 B |
| Without seats on all links | 3 | 8.2 s | 16 s | 83%; 82% | 16.0 B |
| History still waits for leisure | 3 | 6.9 s | 15 s | 66%; 93% | 15.9 B |
| Without the wide window, beside a build on the same cores | 3 | 6.6 s | Not all | 13%; 33% | 17.0 B |
| **Without putting diallers off,** beside that build | 3 | **17.5 s** | **Never** | 53%; 57% | 24.3 B |
| The same, earlier and with no build beside it, but with the old mark | 2 | **17.4 s** | **Never** | 52%; 53% | 23.9 B |
| An early form of all, before proofs went to all peers at once | 2 | 6.1 s | Half in 15 s, not all | 53%; 78% | 15.8 B |
| The form with those | 2 | 7.0 s | 12 s | 75%; 78% | 15.5 B |

So putting diallers off is most of the gain. Each of the others gains a second or two, which single runs cannot tell from chance, and the wide window showed no gain in the time to the backlog. Writing each gap once was not timed alone.

## The final code

This is the rehearsal with `--duration 30s` and a drain of 8 s, on a quiet machine's hardware threads whose siblings ran other networks. The builds have thin LTO, and took turns. The seeds are 7401 to 7403.

| | 0.2.1 | `86e6b931` |
|---|---|---|
| Half have caught up, s | 15.5, 17.9, 19.8 | 20.7, 17.3, 18.7 |
| The last has, s | Never, 38.0, 33.2 | 26.9, 19.8, 18.8 |
| All payments reached all nodes | In no run | In all |
| Delivery among the others at p99, s | 0.44, 1.9, 0.91 | **5.4**, 1.3, 0.67 |
| 404s, % | 39, 39, 40 | 39, 41, 66 |
| Overhead, B | 23.6, 22.8, 24.0 | 17.5, 17.2, 16.1 |

So the tail is shorter, and the median no better. These times are beyond the 15 s for which the order holds. Why they are three times those above was not traced. The threads are slower, and the harness shares the restarted nodes' one.

## What stands in the way

| Phase of the rehearsal | Limit, and how it is counted | Half | 90% | Last | Up to the 90% | Why the last were last |
|---|---|---|---|---|---|---|
| Has the backlog | About 1.3 s: 12 nodes, 5,300 payments each, 7 µs for each, on the 0.36 of a core that they get | 6.3 s | 6.4 s | 6.4 s | The core is always busy. A relay runs for 3% of the time, and queues for most of the rest | All are alike, since each gets the same share |
| Ready | That and a round trip | 11 s | 12 s | 12 s | The same | **More work:** a listener takes in 94 diallers, and answers 400 to 700 questions a second. Nodes that have dialled it wait for it |

By then a listener's relay has run for about 400 ms, and another node's for 190. Taking in the payments is about 80 of those. The rest is handshakes, ticks, and messages that come one by one to cold caches.

## Reads beside a milder restart

Three of 50 nodes with delays are killed for 3 s, on four full cores. From 3 to 6 s after their return, their peers' digests were refused. Printing the reason for each refusal gave two.

- About half were digests whose check had begun before the kill, and whose peer left in the middle. Those have to be refused.
- A peer whose first echo shows a backlog counts as slow for 2.5 s and four round trips. What a slow peer leaves unproven for 2.5 s becomes a caveat. So for four round trips, the restarted node had a caveat for peers that it had already covered. A cover now ends that.

Those nodes were ready after 4 to 7 s in four runs, and after 8 to 12 s in two without the change. Digests were at 94 to 97%, and at 89 and 98% without: the machine was too busy to tell those apart.

## Why it is safe

- The node denies nothing until it has covered its peers, and no rule of the proof has changed. The order of its work has.
- Diallers are put off only while an outbound peer says that it has caught up. So a network that starts as a whole puts nobody off. The time for which the node waits for its last run's diallers begins anew, and it is not ready until 2 s after the last was put off.
- Seats on all links break the bound under siege, as [the trial of the mark](the-mark.md#why-it-tipped) found. So all this ends when the node is first ready, or after 15 s, which leaves that bound half of a heal's time. It also takes missed deadlines, which no peer can stage by words.

## What it costs

- A node whose only way is through such a listener stays cut off for up to 15 s longer.
- A start on a thin line and a short processor may have 1 MB in the line's queue.
- The simulator does not put diallers off. The stories in `starting.rs` check when the protocol asks for that.

## Wrong guesses

- **That comparisons were the cost,** as the bytes on the rented machines suggested. They made the state that ticks and saves went through, but with seats on all links and rare ticks alone, nothing improved.
- **That the node should tell its peers that it is late.** They then compare with it tersely, which gained nothing. It was dropped.
- **That it should not forward questions** while it catches up, and reply Unable. That gained nothing either, and took the milder restart's 404s from 100% to 96, in one run.
- **That the saves could be paced.** A promise says that what a peer has shown is saved within one sync. They now write each gap once where they did three times.

## A test that it drew anew

With proofs to all peers at once in any flood, seed 2 of `once_many_faults_are_over_all_nodes_give_digests` ended in [T1064](../bugs/open/T1064-circuits-gap-outlasts-a-full-disk.md), a circuit's gap that nothing ends. Of seeds 1 to 20, four ended with refusals, and one does without that rule.
The rule is now kept to busy floods, which are all that it was made for. That story's is light, so it passes as before. **T1064 is not cured by that.**

## Not done

The same order would probably help after a cut or a long pause. In a story, a node with 24 peers, a thin line and a processor five times a second was not ready 30 s after a cut of 5 s, and was within that time after a restart.
It was left to starts, since a node that has been ready has promises to keep under siege.
