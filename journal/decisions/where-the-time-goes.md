# Where the time goes at full size

**Status:** current. It continues [full-size](full-size.md) and [a-thousand-on-one-machine](a-thousand-on-one-machine.md).

## The questions, written before any machine was started

32 cores hold a thousand nodes, whose paths are 5 to 7 hops long, and have neither tunnels nor a hypervisor that stops a whole core. So they leave these open:

1. **On 16 machines:** does the new report work there? At which rate do 80 nodes a machine, with 32 links, come through kills and a machine's loss of power? Do a mark and seats for the repair help there as they do on one machine? And what bounds a heal of 40 nodes a machine?
2. **On 256, the most that can be rented:** where does a payment's time go among 20,000 nodes, beside the limit? Who is last, and why?

A machine counts as starved if over **25%** of its time is stolen, as a mean under load.

## How it is measured

`tidewire-lab fleet merge` [prints the table](../../docs/fleet.md#where-the-time-goes) for every run.

| Wanted | Chosen | What else was possible |
|---|---|---|
| Half, 90% and the last | By node. Each says when it admitted 48 traced payments, and when it had the last timed payment of a backlog | By machine, which the results already had. But the last of a machine's 80 nodes is nearly always far along the paths, and so that hides the tail |
| Computing, sending, disk or waiting | The kernel's counts for each machine, and for each relay thread how long it ran and how long it queued for a core | A profile of every machine costs time on all, and says nothing of waiting. Three were taken by hand |
| Waiting for what | Each payment's way back to its origin, by the nodes' own traces. Known round trips are taken off, and the rest was spent in nodes | Timing each stage inside the node would add to what is measured |

**The limits.** A payment cannot reach a node sooner than by one direct link. A backlog cannot come faster than the line, or here the machine's tunnel, carries it beside the live load.

## One machine

These are single runs on 32 quiet AMD cores, with thin LTO. *Now* is `7fa8e656`. Stolen time is made by threads that take a third of three machines' cores, and 55% of the fourth's.

    tidewire-lab fleet local scenarios/fleet-twenty-thousand.toml --emulate --nodes 320 --set fault.0.count=4 --stolen 33,33,33,55 --rate 2000 --data-dir /dev/shm --seed 8100
    tidewire-lab fleet local scenarios/fleet-thousand.toml --data-dir /dev/shm --seed 8102

| 0.2.1; now | p99, s | Overhead, B | 404s, % | Digests, % | % of a core for each node |
|---|---|---|---|---|---|
| 320 nodes, packed and robbed, 2,000 tx/s | 1.19; 1.15 | **7.18; 7.18** | 99.6; 100 | 99.1; **98.9** | 3.34; 3.29 |
| The same at 1,000, seed 8101 | 1.18; 1.22 | **10.3; 10.3** | 100; 99.7 | **98.4; 98.5** | 2.57; 2.71 |
| 1,000 nodes at 300 tx/s | 0.47; 0.48 | 18.2; 18.2 | 99.9; 100 | 100; 99.8 | 2.08; 2.11 |

So the packing of the full run misses narrowly on digests, and on the overhead, whose limit is for 3,500 tx/s. **It does not show what fails on rented machines,** since no machine loses power, and there are no tunnels.

**The collapse of 2,000 nodes fits on three cores:** 190 nodes of `fleet-thousand.toml`. They are calm until two are killed. Then the lag grows for 15 s, links time out (6,080 to 2,400), and writing out the debts takes what is left.
My earlier guess that the saves came first was wrong. They only keep it down.

## Sixteen machines

Each has 8 AMD cores, and all runs are single. They took 18.5 core-hours. *The draft* is `7fa8e656` with an early form of the mark and seats, and the replay's held-back changes. In runs 51 and 52, 13 nodes are killed and one machine loses power for 4 s.

| Run | Nodes, tx/s | Build | p99 | Overhead | 404s; digests | The restarted machine, or the heal |
|---|---|---|---|---|---|---|
| 51 | 1,280, 2,000 | `7fa8e656` | **7.1 s** | **11.7 B** | **35%; 36%** | **Never caught up,** with 16% stolen. 13 nodes incomplete |
| 52 | The same | The draft | **3.4 s** | **9.2 B** | **47%; 60%** | 22.8 s, with 40% stolen |
| 53 | 640, 7,000, a cut of 90 s | The draft | **42 s** | 11.6 B | **87%; 86%** | **Half in 37 s, 90% in 48, the last in 68.** 305 nodes incomplete |
| 54 | 1,280, 1,000, kills only | The draft | 1.22 s | **10.0 B** | **98.98%; 97.0%** | |

All four failed. No OK was lost in 199 restarts, and no answer was wrong.

- **Rented machines spend as much in the kernel as in the nodes:** 25% of their time against 19 in run 54, where one machine has 12 against 57 with its thieves. A node gets 175 packets a second at any rate.
- **A restart is the hard case, and not the packing.** In run 52 the restarted relays queued for a core 60 to 80% of the time. Three listeners had repaired 5,400 to 18,500 payments, and had received 1.0 to 2.0 MB of fingerprints and sketches for that.
- **One slow machine stops half of all 404s,** since it has a sixteenth of the nodes, and 87% of all have a peer there.
- **The heal is bound by these machines.** Forty nodes must take in 5 GB beside 112 MB/s of live load. The cores were 92 to 95% busy, and the tunnel's thread had 91% of one. What is ours is that new payments then waited 25 s at the median, behind 0.5 to 1 MB that each node had not read.
- **A wrong lead.** Clearing fresh pages took 15% of that heal, which looked like an allocator that gives memory back too soon. It is the first touch of a growing heap and of a RAM disk, which a virtual machine makes dear.

## 256 machines

**Written beforehand.** The rehearsals did not pass, so this is no attempt at a pass. It is for the table. The rate is 1,000 tx/s, at which run 54 missed only on reads and bytes. One run has kills and a machine's loss of power at 32 links. A second follows only if the first leaves a question.
