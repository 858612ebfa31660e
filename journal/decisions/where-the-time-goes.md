# Where the time goes at full size

**Status:** current, with later runs in [the-full-runs](the-full-runs.md). It continues [full-size](full-size.md) and [a-thousand-on-one-machine](a-thousand-on-one-machine.md).

- **The problem.** Large runs had only ever said that they failed, and on which machines.
- **The choice.** Every fleet's report gives its phases, what the machines did meanwhile, and the ways that payments took.
- **The number.** Among 20,000 nodes, a payment reaches 90% in 0.94 s, and **the last in 11.7 s.** [The table](#the-table) has why.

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

Both runs are of a draft with the mark, the seats and gaps, built with thin LTO. The machines took 315 core-hours, of which 144 went on starting them and copying the programs.

    part.sh twenty-thousand 55 $HOST $DISK $RESULTS --rate 1000

**Run 55 is the first in which 20,000 nodes with 32 links got everything.** All 35,386 payments reached every node, and 278 restarts lost no OK. **It still fails:** 9.0 s at p99 for a limit of 3, 14.3 B, 0.2% `busy`, and **no read was answered**. Without the 33 starved machines, the p99 is 4.3 s.
The median machine had 9.5% stolen, and the worst 50%. 2,048 cores are the most that can be rented. They hold 20,000 nodes at a seventh of Kestrel's rate, and not 60,000 at all of it.

### The table

| Phase | Limit, and how it is counted | Half | 90% | Last | Up to the 90% | Why the last were last |
|---|---|---|---|---|---|---|
| Storing: a request without parents | Under 1 ms, one sync | 11 ms | 60 ms | 516 ms at p99 | 4% of the machines' time is idle for the disk | Not traced. The slowest relays queued for a core for half the time |
| Spreading a payment, by node | 48 ms to the median node and 76 to that at 90%: one direct link | 0.72 s | 0.94 s | **11.7 s** | Computing 25%, kernel 32%, stolen 12%, idle 32%. A relay runs for 2.7% of the time, queues for 8%, and waits for a packet or a timer for the rest | **A fault:** the machine that had lost power was last for 60% of payments. Starved ones were for 12% |
| Catching up after 200 kills, by node | About 0.5 s: a start, three round trips, and 1.2 MB at 200 Mbit/s | 3.3 s | 4.9 s | **17.8 s** | Computing 30%, kernel 36%, stolen 12%. Relays queue for 16% | **A slower machine,** with 52% stolen |
| Catching up after a machine's loss of power | About 1 s: 78 nodes, 4,000 payments each, 7 µs for each, on 8 cores, and the start | | | **26.1 s** | On that machine: computing 38%, kernel 32%, stolen 26%. Its relays queue for 56 to 86% | **More work:** every node compares with, and is pulled from by, 32 to 126 peers at once |
| Linking and becoming ready, by machine | About 1 s: a dial, a handshake and one comparison | 32 s | **Never** | **Never** | Not measured | **Waiting for others** ([T960](../bugs/closed/T960-common-start-never-ends.md)). The 32 s are a timeout |

What a payment waits for on its way to the node at 90%, as a mean of 48:

| Hops | Travelling | Being asked for | Held in nodes and queues | All | A direct link |
|---|---|---|---|---|---|
| 8.1 | 241 ms | 343 ms | 524 ms | 1.11 s | 76 ms |

### What it says

1. **Up to the 90%, nodes mostly wait, and by design.** A payment takes twelve times the limit. Nearly half of that is batches of 60 ms and naps, which buy the few bytes and the low processor time. A third is announcing before sending. [Pushing along a tree](push.md) was faster, and fragile. The promise is 10 s, so this was left alone.
2. **The long tail is all of the miss,** and it is the nodes that restart on a full machine, 26 times over their limit. That is the place to work. A restarted node has its backlog after half a second in the simulator. The rest is comparisons with every peer, and peers that pull from it in vain.
3. **Readiness waited for a moment that never comes.** No smaller run had shown that. Once it was understood, 60 simulated nodes did.

**Run 56** had no faults, and was made to see why no read was answered. Twenty nodes on each machine were asked every 4 s. For 24 s all said that they were comparing their pools, which were empty. From 32 s on, 96% were ready only by the timeout, and their logs named nearly all their links as the ones that they waited for.
The other 2 to 4% had just lapsed again. If one of those never covers its peers, it holds up the whole network even with the fix of T960. **So that fix may not be enough here.** A network that grows from a few nodes has no such start, and has not been run at this size.
**I fetched only 106 of the 256 results,** since my samples had made the rest too large, and gave the machines back before I noticed. So it has no verdict.

**What stands in the way of a pass:** a node that is catching up on a short processor does as much for each of its peers as a sound one, and each peer's 404s wait for it ([T180](../bugs/open/T180-starved-machines-stop-answers.md)). Run 52 measures both.
