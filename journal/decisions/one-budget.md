# One budget for what a node sends of its own accord

**Status:** not adopted. Its last form is `34da7cc9`, and `087605b8` removes it. What follows describes that form. [Permits in a crowd](crowds.md) came after it.

- **The problem.** A hundred nodes with 32 links on six cores collapsed at 2,000 tx/s, with no fault: 63 to 81% of answers were `busy`, and delivery took up to 24 s at p99. With 8 links nothing was refused.
  The [runs of 20,000 nodes](full-size.md#their-outcome) failed at 32 links and nearly passed at 8, so this is probably why ([T180](../bugs/open/T180-starved-machines-stop-answers.md)).
- **The design.** Notices, comparisons and pulls take *turns* from a budget that is the same for any number of links. A message takes more turns on a link whose answers queue (`context/turns.rs`).
- **The number.** A common start then answered 0 to 0.22% `busy`. **A pause of half the nodes still gave 26 to 63%,** and a restart of a tenth collapsed in one run of three.
- **The choice.** It was taken back, since [every form failed some fault test](#why-it-was-taken-back) that passes without it.

## What fed the collapse

Each node counted its messages by kind, every second. These are for the whole network of 100, in a development build.

| A second | All | Pulls | Splits and offers | Doubt and Unfed | Caveats | Backpressure and reports |
|---|---|---|---|---|---|---|
| Calm | About 15,000 | 0 | 0 | 0 | 0 | 0 |
| As the load meets the common start | 50,500 | 700 | 6,200 | 12,900 | 0 | 5,700 |
| Three seconds later | 44,200 | 1,800 | 4,300 | 5,200 | 0 | 13,600 |
| Collapsed, with nearly every client refused | 30,700 to 40,600 | 3,600 to 5,800 | 250 to 1,900 | Under 400 | 3,700 to 6,900 | 5,200 to 7,600 |

1. **A packet costs more than what is in it,** so refusing clients sheds almost nothing.
2. **A late node differs from every peer, and has news for every peer.** Each limit was for one link, so all of that grew with the links.
3. **Most pulls were in vain** in the milder runs: up to 1,500 a second, of which under a fifth brought anything. They followed fingerprints of slices that the flood had been filling.
4. **The flood's window shuts once answers take half a second.** Up to 30 nodes then gave up the flood and dismissed their downstream peers, and the repair had to bring everything.
5. **What has been shown must be kept.** Going through the claims and differences of every link at each tick took 11 to 19% of the processor time, and saving them as debts 5 to 9%.

## The rule

- Three shares have a token bucket each: 96 notices, 48 comparisons and 48 pulls a second. A probe of the rotation is free if the two agree.
- A message takes (queue / 25 ms)² turns, from 1 to 40, at a node with over 16 outbound links. The queue is that link's own, or the least of all outbound links' if that is more.
- Each outbound link is sure of an equal part of each share, even when the share is spent. Every eight first copies that a link delivers earn it another turn. The best supplier has a quarter, at no price.
- While over half of a share is spent, a proof's last slices wait for the next probe. On a link that queues, the end with more in a slice then pulls it only for a pass.

**Nothing judges whether the network is crowded.** Peers that answer late make only their own links dear. They can empty the shares, as they could by lying, and a prompt honest link still has three comparisons and three pulls in each rotation.

**What keeps an answer safe is never held back.** A doubt, an unfed or a caveat that grows leaves at once on every link, and is paid for afterwards. Only taking one back waits, for a turn or the next echo.
So a word that flaps is sent once. Questions, replies, checks, names, parities, snapshots and handovers take no turn.

Three smaller changes go with it:

- A node that is short of processor time lets an upstream peer owe 1.5 s of the flood. Only the node's own missed deadlines bring that about.
- Such a node's repair [keeps behind a late flood](late-flood.md) from 200 late transactions a second, in place of 1,000.
- A new limit on clients starts with 2 s of their usual rate, up to 64 kB, in place of half a second.

## Real nodes

These are all the runs, with the rules of `f353cbb0` and thin LTO. Up to five networks ran side by side on a VM of 32 AMD cores, each on six. The host kept the VM waiting for 304, 82 and 101 core-seconds in the three seeds' rounds, and hardly at all in the surges.
The harness called most runs overloaded. The code without the budget was not run beside them.

    taskset -c 0-5 tidewire-lab testnet scenarios/peak.toml --nodes 100 --rate 2000 --duration 60s --data-dir /dev/shm --seed 8101
        --set 'fault=[{kind="pause",at="15s",lasting="3s",share=0.5}]'
        --set 'fault=[{kind="kill",at="15s",lasting="3s",share=0.1}]'
        --set 'fault=[{kind="surge",at="15s",lasting="20s",degree=10}]' --set 'load.patience="3s"' --set 'limits.resume="15s"'

| Seeds 8101, 8102, 8103 | Needless `busy`, % | Never accepted, % | p99, s | Overhead, B |
|---|---|---|---|---|
| No fault | **0.22**, 0, 0 | 0 | **11.8**, 1.1, 1.1 | 9.4, 6.8, 6.4 |
| Half pause | **63, 42, 26** | **12.7, 1.4**, 0.2 | **45.6, 22.6, 24.7** | 61.7, 27.6, 26.8 |
| The same with `--outbound 8` | 0 | 0 | 4.7, 2.7, 2.5 | 8.6, 8.3, 8.2 |
| A tenth restart | **64, 0.20, 0.32** | **14.6**, 0, 0 | **54.6**, 5.9, 4.8 | 39.5, 8.7, 9.4 |
| The same with `--outbound 8` | 0 | 0 | 4.4, 1.1, 1.2 | 7.1, 6.7, 6.8 |
| A tenfold surge | 0, 0, **25** | 66, 65, 69 | **27.9, 25.1, 28.1** | 18.4, 19.9, 22.6 |

All that was accepted reached every node in every run. After the surge, all were served again in 13, 13 and **16 s**. None of these runs had reads.

## Why it was taken back

| Test | Without the budget | With it |
|---|---|---|
| `tricklers_cannot_make_a_node_take_itself_for_the_slow_one_and_wait` | Under its 20 s | 22.5 and 26.8 s at `e227f178`, a pass on the way to `f353cbb0`, and 27.1 s with the rules of `205d6fbe`. It passes at `34da7cc9` |
| `a_sole_holder_spreads_its_backlog_though_it_has_been_restarted` | Passes | New payments in 10.13 s at `f353cbb0`, and **a heal of 30.26 s at `34da7cc9`**. It passed with pulls priced at 8 at most, but the crowded simulation was then 0.2% `busy` |
| The fivefold surge on 32 links, where lines are the limit | 16.9 s at p99 | 18.8 to 23.6 s in four variants |

The likely flaw is that a link's queue does not say what it is made of. A peer that is the only one to deliver queues too, and so does a full line, and there the pulls must go on.
A next attempt should price only what brings nothing, and bound the names, debts and work of each tick, which still grow with the links. The stories, but for those of fairness, passed with the rules of `f353cbb0`. Only three tests were run at `34da7cc9`.

## Each rule by itself

### Real nodes

A release build ran six networks side by side on a VM of 32 AMD cores, each on five. They are single runs of seed 1, and differ by more than most rules gain: twelve variants near the first row took 3.0 to 21.3 s, by the round that they ran in.
The rules were those of `0440b459` with an earlier form of the price, and each variant changed constants or took a rule out.

    taskset -c 0-4 tidewire-lab testnet scenarios/crowded.toml --seed 1 --duration 25s --set 'drain="8s"' --set 'load.patience="8s"' --data-dir /dev/shm

| | `busy` | p99 | Overhead |
|---|---|---|---|
| All rules, with a price in proportion to the queue, up to 20 | 1.0% | 17.9 s | 16 B |
| No rule | 90% | 17.3 s | 80 B |
| All rules but the budget | 63% | 15.4 s | 47 B |
| A budget with no price for queues | 63% | Never | 66 B |
| The same, a quarter as large or less | 39% | Never | 71 B |
| Half the budget | 3.2% | 12.8 s | 17 B |
| Half the price | 0.4% | 10.9 s | 25 B |
| 2.5 times the price, up to 40 | 1.3% | 16.8 s | 16 B |
| The repair keeps behind 50 late a second; behind 1,000 | 4.0%; 1.9% | 14.1 s; 19.2 s | 23 B; 40 B |
| On four cores; and there without rarer batches | 3.7%; 1.2% | 23.4 s; 18.0 s | 45 B; 19 B |
| On six cores; and there with no rule | 0.08%; 90% | 5.7 s; 14.9 s | 15 B; 80 B |

### Simulated

    tidewire-lab sim scenarios/crowded.toml --seed 1 --nodes 60 --rate 1000 --warm-up 10s --duration 18s --set network.listening=0.6 --set network.cores=0.025

| | `busy` answers | p99 | Overhead |
|---|---|---|---|
| `685ff5d1`, with 8 links | 0 | 2.8 s | 23.5 B |
| `685ff5d1`, with 32, as all below | 1,166 | 27.1 s | 93.7 B |
| The budget, with a price in proportion to the queue (`d1258c5b`) | 138 | 8.7 s | 40.4 B |
| That, with **the square, up to 40** | 59 | 5.2 s | 29.3 B |
| That, with **a wider window when short of processor time** | 127 | 7.6 s | 35.9 B |
| That, with a wider window under a limit on clients too | 105 | 6.5 s | 35.7 B |
| That, with no trial or adoption of a peer whose turns are dear | 51 | 7.3 s | 39.2 B |
| That, with a ping in place of a probe that has no turn | 153 | 11.3 s | 40.1 B |
| That, with turns for names | 76 | 7.9 s | 38.3 B |
| That, with every node keeping behind a light flood that is late | 63 | 5.4 s | 35.0 B |
| All of those but the last | 12 | 4.7 s | 28.1 B |

The two in bold were kept. With 0.022 of a core, where 8 links had been `busy` too, the square alone took 13.1 and 13.0 s on seeds 1 and 3. With the window it took 12.2 and 8.3 s, and without trials as well 11.3 and 7.3 s. `685ff5d1` never delivered.

## What lost

| Tried | Commit | Why |
|---|---|---|
| Six rules behind one detector: most answers queue for 60 ms | None | It ended the `busy` of a common start. But slow peers could stage it, and then liars took every pull, which voids the bound under siege |
| A fixed budget, with no price | `0440b459`, with `PRICE_MAX` at 1 | A large one collapses. One of five turns a second kept `busy` to 1.6%, but no node became ready, though a third of the cores were idle |
| Batches up to three times rarer while turns are dear | `0440b459`, removed in `f320fe11` | It saves a quarter of the flood's packets, and brings the flood nearer to the 2 s at which the repair begins. With 80 real nodes: 4.9 s and 0.15% `busy` with it, 6.0 s and 0.26% without |
| Pings in place of probes | The same | No gain, and the node would learn later that it is behind |
| No trials of late peers, and a wider window under any limit | The same | They gain a little, and peers can stage both |
| Turns for parities | Removed in `d1258c5b` | A story failed while they were in, in which a listener dies beside a busy slice. Names were left alone for the same reason: both are evidence for when a peer has gone |
| Every node keeps behind a light flood that is late | None | Anyone with 200 old stamps a second could delay the repair by 10 s |

## Wrong guesses

- **That a budget which merely does not grow would do.** With half of the messages gone, the cores were as full as before. It has to shrink as queues grow, and be ample while they do not.
- **That the wider window gains nothing.** Single real runs hid it, so it was removed with the losers, and came back after the simulations.
- **That the smoothed round trip shows a queue.** A link is timed every 2 s, so that took 15 s to fall, and nodes stayed unready on idle cores. The last sample counts if it is less.
