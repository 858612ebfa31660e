# The full runs of 0.3.0

**Status:** current. It continues [where-the-time-goes](where-the-time-goes.md).

- **The problem.** No run at full size had passed, and the last had answered no read.
- **The choice.** Rehearse each scenario on one machine and on 16, and grow the large network from a few nodes.
- **The number.** **[None of the three passes](#the-answers).** Among 20,000 nodes a payment reaches 90% in 1.07 s, and 239 nodes on overloaded machines had not caught up at the end.

## The questions, written before any machine was started

A size is tried only once the one before has said yes. A machine counts as starved if over **25%** of its time is stolen, as a mean under load.

| Scenario | Yes means | One machine, packed and robbed | So |
|---|---|---|---|
| `fleet-surge` | Nothing lost, and 5 s at p99 | **Yes:** 8 nodes, 2.3 s | On to 16 machines: does it hold over real delays and tunnels, with two nodes a machine? |
| `fleet-twenty-thousand` | Nothing lost, 3 s at p99, 30% of growth, 99% of reads | **No:** 97% of 404s and 94% of digests | |
| `fleet-heal` | 30 s, new payments in 10 s, no `busy` | **No:** 28 to 31 s on a fifth of a core, with nothing stolen | No 10,000 nodes |

The same 16 machines are to show what one cannot, since it has no tunnels and loses no power: does a network that has grown answer reads, and at which packing do the other two scenarios pass?

## One machine

These are single runs of `483dbc6d` on 32 quiet AMD cores, with thin LTO. Each is `fleet local --emulate --stolen 33,33,33,55`, on seeds 8400 to 8402.

| Scenario | Nodes, tx/s | p99 | Overhead | 404s; digests | % of a core for each node |
|---|---|---|---|---|---|
| `fleet-twenty-thousand` | 320, 2,000 | 1.10 s | **7.5 B** | **97.3%; 93.8%** | 3.65 |
| The same, at its own rate. The machine was overloaded | 320, 3,500 | 2.71 s | **6.3 B** | **58%; 84%** | 4.91 |
| `fleet-surge` | 8, 100,000 | 2.34 s | 6.9 B | **79%; 71%** | 41 |

**The first is worse than [with debts](where-the-time-goes.md#one-machine),** which gave 100% and 98.9% for 3.29% of a core. A timeline of the refusals among 50 nodes showed two causes:

- **A peer is killed while a digest is being confirmed.** That is about 0.4 s of reads at each of its peers. A second round inside the node would do what the client's retry does, and was not built.
- **From 3 to 6 s after its return, a node refused its peers' digests at first hand.** I read that as peers that it had not yet covered. It was not: it took every peer for slow, because their first echoes showed its own backlog. That has been mended.

My first guess had been that the killed nodes left gaps. No node logged one.

## Sixteen machines

Each has 8 AMD cores. All runs are single, and of a draft in which a node that starts fetches its backlog first. All but the surge's network [grew from founders](#the-start). They took 24 core-hours.
In runs 61 to 64, 1% of the nodes are killed and one machine loses power for 4 s.

| Run | Scenario | Nodes, links, tx/s | p99 | Overhead | 404s; digests | Back after the fault |
|---|---|---|---|---|---|---|
| 60 | Surge | 32, 6, 100,000 | 3.26 s | 5.8 B | **78%; 73%** | 15.2 s |
| 61 | Kills. Overloaded | 1,280, 32, 2,000 | **21.8 s** | **9.5 B** | **21%; 38%** | 11.8 s for the machine, 15.7 for the kills |
| 62 | Kills | 640, 32, 2,000 | 1.43 s | **8.7 B** | **95%; 94%** | 2.9 s |
| 63 | Kills. Overloaded | 1,280, 32, 1,000 | 1.72 s | **12.5 B** | **86%; 89%** | 6.6 s |
| 64 | Kills | 640, 8, 2,000 | 2.08 s | **7.1 B** | **98%; 97%** | 3.4 s |
| 65 | Heal. Overloaded | 256, 32, 7,000 | 4.42 s, no `busy` | **1.13 B for each gained** | **90%; 89%** | 26.0 s |

Every payment reached every node, no OK was lost in 281 restarts, and no answer was wrong. **No run kept every limit of its scenario,** since each also asks for 99% of reads.

- **The surge says yes.** Its reads cannot pass: a peer that loses power is silent for 10 s, and no 404 may be given beside a silent peer.
- **The heal says yes for 16 nodes a machine,** which would be 4,096 on all that can be rented. Forty [do not fit](where-the-time-goes.md#sixteen-machines).
- **A machine that loses power is back in half the time:** 11.8 s, for 22.8 in run 52.
- **But run 61 was far later than run 52,** by a machine that had no fault. It had 21% stolen and was 93% busy, its relays queued for half the time, and it fell 21 s behind. Eighty nodes at 2,000 tx/s leave no slack.
- **From 8 links to 32,** overhead grew by 24% over all nodes: 18% at listeners, and **38% at nodes that only dial** (runs 64 and 62). Questions for reads were 0.3 B of run 61's 9.5.

## The start

[Run 55](where-the-time-goes.md#256-machines) answered no read, since its common start never ended. I had feared that the fix of T960, which has since been taken out, was not enough. [It was not](../bugs/closed/T1110-starved-node-holds-up-a-common-start.md): one node that lags by 3 s holds up all.

| Option | Verdict |
|---|---|
| Ignore hearsay after a time | It can deny what a holder behind the starved node has |
| Pass on less of a peer's first-hand doubt once it has fallen | Safe, but the starved node's doubt never falls |
| **Start one listener on each machine first** (`--grown`) | Chosen, for the runs alone. It is how a real network comes about, and 1,280 nodes were ready in 5 s, for 25 |

That changes the test, and not the product, so the common start stays the default, and its fault stays listed. The founders link only to each other at first, which shortens some paths.

## 256 machines

**Written beforehand.** Two runs, of the final protocol.

1. **The surge, on 500 nodes.** Both smaller sizes said yes.
2. **20,000 nodes at 1,000 tx/s, grown, through kills and a machine's loss of power.** Its rehearsals said no, on reads and bytes, so this is no attempt at a pass. The catch-up after a start has changed since [the last table](where-the-time-goes.md#the-table), and was all of its long tail. Where does the time go now, and does a network of that size answer reads at all?

There is no run at 8 links and no heal. Neither could pass, and neither has had a big change.

Both are single runs of `0904830f`, built with thin LTO, which still had the [failed fix of T960](../bugs/closed/T960-common-start-never-ends.md). The machines took 268 core-hours, of which 136 went on starting them and copying the programs.

    part.sh twenty-thousand 66 $HOST $DISK $RESULTS --rate 1000 --grown
    part.sh surge 67 $HOST ram $RESULTS --grown

**Both say no.** No OK was lost in 304 restarts, and no answer was wrong.

| Run | Machines that count | Incomplete at the end | p99 | Overhead | 404s; digests |
|---|---|---|---|---|---|
| 66: 20,000 nodes | All 256 | **239 nodes** | **Never** | **14.1 B** | **24%; 40%** |
| | Without the 12 starved | **118** | **Never** | | **25%; 40%** |
| | Without the 3 others that were overloaded too, a choice made afterwards | None | **18.0 s** | | **25%; 40%** |
| 67: the surge on 500 | All 256 | None | **27.6 s** from the first submission | 6.3 B | **82%; 80%** |
| | Without the 2 starved | None | **16.6 s** | | **82%; 80%** |

I started the surge without looking at run 66, to keep the machines from idling. That was a mistake: the surge's two starved machines had been starved in run 66 too, and could have been left out.

### Where the time goes

The limits are counted as in [the first table](where-the-time-goes.md#the-table).

| Phase | Limit | Half | 90% | Last | Up to the 90% | Why the last were last |
|---|---|---|---|---|---|---|
| **20,000:** storing a request without parents | Under 1 ms | 11 ms | 35 ms | 284 ms at p99 | 3% of the machines' time is idle for the disk | Not traced |
| Linking and becoming ready, by machine | About 1 s | 5.0 s | 5.9 s | 7.2 s | Not measured | Not traced. Run 55 never got there |
| Spreading a payment, by node | 42 ms and 87 ms | 0.87 s | 1.07 s | **54.7 s** | Computing 28%, kernel 34%, stolen 5%, idle 33%. A relay runs for 3% of the time, and queues for 9% | **Four machines that tipped over.** Two had a third of their time stolen, and two only 9 and 20% |
| Catching up after 200 kills, by node | About 0.5 s | 7.7 s | 7.9 s | **50.5 s** | Computing 26%, kernel 34%, stolen 6% | One of those machines. Without them the last took 8.4 s |
| Catching up after a machine's loss of power | About 1 s | | | **30.8 s** | That machine was 99% busy | More work |
| **The surge:** spreading a payment, by node | 47 ms and 78 ms | 0.69 s | 1.17 s | **11.7 s,** and 26.1 for the slowest of 40 | Computing 13%, kernel 20%, stolen 3%, idle 63%. A relay runs for 36% of the time | **Slower machines,** two with over half their time stolen. Next came two in South America with idle cores, which was not traced |
| Catching up after the outage, by node | 4.2 s: the 520 MB of 13 s, if a line carries 1 Gbit/s | 8.4 s | 17.6 s | 26.7 s | The mean machine is 7% busy | A starved machine |

### What it says

1. **Run 66 is worse than run 55,** in which every node got everything and the p99 was 9 s, though less time was stolen: 4% at the median, for 9.5. Each is one run, on other machines.
   The likeliest cause is that this network answered reads. In run 55 every node refused them at once, and asked nobody.
2. **A machine that falls behind is given more work.** One was 94% busy from its second second. Against a sound one, its nodes forwarded 20 times the questions, and received 5.7 times their bytes, 49 times the sketches and 15 times the duplicates. Its round trips grew by 3 s, so its tunnel was full too.
   That is [T180](../bugs/open/T180-starved-machines-stop-answers.md), and nothing sheds it.
3. **A dozen slow machines stop three quarters of all 404s,** since nearly every node has a peer on one of them, and waits for its no. Nodes also logged 9,427 times that a peer may have held more, and 4,167 times that this had ended.
4. **The restart was not the only long tail.** It is better on 16 machines, and was no better here.
5. **Killed nodes took 7.7 s at the median, for 3.3 in run 55.** Half and 90% are so close that it looks like one wait, and not like work. It was not traced.

**What stands in the way of a pass:** a slow node keeps all its links, and so both its own work and its peers' refusals grow with its slowness. It should lose its links to others, as a slow upstream peer does. That was not built.
And the limit of 6 B cannot be met at the rate that fits, since a link costs bytes by the second: at this packing, 3,500 tx/s overloaded even one quiet machine.

## The answers

| Question | Answer | The largest that said yes |
|---|---|---|
| Do 10,000 nodes heal a cut of 90 s? | **No,** already on one machine | 256 nodes on 16 machines, in 26 s |
| Do 20,000 keep the promises through kills and a loss of power? | **No** | None with that loss of power. 640 nodes at 2,000 tx/s missed only on reads and bytes. [A thousand](a-thousand-on-one-machine.md) at 300 tx/s passed with kills alone, on an earlier build |
| Do 500 carry the surge? | **No** | 32 nodes on 16 machines, in 3.3 s |

## The next questions, written before any machine was started

Slow nodes now [rest](resting.md), a common start ends, and a crowded network comes back from [a common restart](common-restart.md) and [a surge](inrush.md). All that has been seen on one machine alone, which has no tunnels and loses no power.
Sixteen machines are the smallest fleet on which the earlier runs failed, so they are to answer these:

1. Do 1,280 nodes that start in common, without `--grown`, answer reads?
2. Does a machine that loses power catch up, and do the others go on answering meanwhile?

These are single runs of `86889531` with thin LTO, on 16 machines of 8 cores, with 1,280 nodes and 32 links. Thirteen nodes are killed in each. They took 13 core-hours. Rented machines differ in speed by up to half, so the earlier runs are only a guide.

    part.sh twenty-thousand 71 $HOST $DISK $RESULTS --nodes 1280 --rate 1000 --set fault.0.count=13 --seed 71

| Run | tx/s | A machine loses power | p99 | Overhead | 404s; digests | Back after the fault | Before, with `--grown` |
|---|---|---|---|---|---|---|---|
| 70 | 1,000 | No | 1.16 s | **10.4 B** | **97%; 93%** | 2.2 s | |
| 71. Overloaded | 1,000 | For 4 s | 1.61 s | **12.4 B** | **86%; 82%** | 6.4 s | Run 63: 1.72 s, 86%; 89%, 6.6 s |
| 72. Overloaded | 2,000 | For 3 s | 2.35 s | **8.6 B** | **72%; 72%** | 9.1 s | Run 61: 21.8 s, 21%; 38%, 11.8 s |

Every payment reached every node, no OK was lost in 199 restarts, and no answer was wrong. **All three fail,** on overhead and on reads.

1. **Yes, a common start ends,** and the network then answers about as many reads as one that was grown.
2. **The machine catches up, but the others refuse meanwhile:** 14 to 28% of the whole run's reads. That is not traced. A node that is starting does not rest.
