# In a heal with chains, the backlog gets the line and orphans are kept

**Status:** partly superseded. Its rules for the stream's suppliers went with [the replay](replay.md), and the rest now heed that. It continues [one thing at a time](one-thing-at-a-time.md#chains).

- **The problem.** One node on 100 Mbit/s took 40 to 50 s to make up 90 s of chained payments, where its line needs 20 ([T37](../bugs/open/T37-long-heal-collapses.md)). The stories' even load hid that.
- **The choice.** The stream waits only for what a child really needs. Far ahead of it little is fetched, and what comes even so is kept.
- **The numbers.** That node is in time. Eighty nodes on 16 cores are still late.

## Causes

Each node printed a line a second, with what it had admitted, orphaned and dropped, and its suppliers' windows.

| Cause | Rule now |
|---|---|
| A batch every 100 ms leaves a third of the slices empty. Every supplier was asked for those in turn, and children waited for each answer | An empty slice is done if a second supplier counts the same around it, and none that has delivered counts more |
| The same, if a liar spoils those counts | A child goes on as soon as its parents are there |
| Each empty answer halved the estimate of a slice, and a burst then multiplied it. A trial of one slice mostly met an empty one | A short gap in a thick backlog changes nothing. The survey's counts bound the estimate, and a trial that meets a gap is widened once |
| A full line passed for a busy processor, which capped each window at 512 kB | Only waiting for a processor does that |
| When a chunk stalled, all children behind it became orphans, and so did all that followed | They wait while a supplier is still to be asked for the parent's slice, for 8 s at most |
| A supplier of the backlog had earned room and a wide window, which claims filled with new orphans: a third of the line | Over 8 s ahead of the catch-up, a peer from which nothing new has been admitted is only sampled. A sample is as large as its allowance, and not as the window |
| First hops come in spite of any limit. They were dropped, got no receipt, and came again | Beside a catch-up, orphans may fill half of a room that is sized for 25 s of the flood |
| Where the flood had left orphans in every slice, each answer got only a second further | No limit holds within 8 s of the catch-up. Freed stubs are left to the stream |
| The last half minute fetched its ancestors by name for up to 9 s | Those count towards giving that up |

## Each step

Seconds in the stories of `long_heals.rs`, one run each. Any change to the protocol moves them by a second or two. The first rules were not measured one by one.

| | Batches | Round trip of 300 ms | A burst each second | 12 peers | A new node |
|---|---|---|---|---|---|
| Before | 46 | Over 60 | 35 | 48 | 46 |
| Empty slices, children that go on, and no cap | 30 | 31 | 38 | 31 | 30 |
| Samples, kept orphans, and the rules for bursts | 26 | 29 | 30 | 25 | 30 |
| No limit near the catch-up | 26 | 30 | 30 | 24 | 31 |
| From here on the origin has outbound peers. *Dropped:* limiting claims, but not the flood | 28 | 31 | 34 | 23 | 29 |
| Limiting both | 26 | 28 | 34 | 23 | 29 |
| Children wait for a stalled chunk | 27 | 29 | 30 | | 28 |
| A peer is ahead by its newest orphan, not its oldest | 27 | 27 | 27 | 23 | 26 |
| *Dropped:* the next row, without the rule for short gaps | 25 | 34 | 34 | | 27 |
| **`008d2c20`:** a peer whose new payments can be admitted has no limit | 26 | 30 | 29 | | 26 |

The last step gave up slack. Without it, payments that do not descend from the backlog waited 10 to 12 s, which a story forbids. They now wait up to 8 s.

## Eighty real nodes

Release builds of two earlier forms of the change, with the tracing, on a virtual AMD EPYC with 32 cores. **A second network always ran on the other 16,** and the unchanged code was not run beside them.
In the runs marked †, the host also held the cores up, for 68 to 104 s in all, against under 10 s in the others.

    taskset -c 0-15 tidewire-lab testnet scenarios/wallets-partition.toml --nodes 80 --set network.listening=0.45 --data-dir /dev/shm --seed 1

| Scenario | Form | Seed | Heal, s | Bytes for each gained | Also broken |
|---|---|---|---|---|---|
| `wallets-partition` | Row 4 | 1† | 46.6 | 1.13 | **delivery** 18.6 s, **busy** 0.37% |
| | | 2† | 45.8 | 1.08 | **delivery** 28.9 s, **accepted** 1.3% |
| | Row 8 | 1† | 44.0 | 1.17 | **delivery** 16.6 s, **accepted** 1.1% |
| | | 2† | 37.7 | 1.22 | **delivery** 14.4 s |
| | | 3 | 32.6 | 1.21 | **delivery** 15.3 s, **busy** 0.12% |
| `fleet-partition` | Row 4 | 1 | 27.2 | 1.05 | Nothing |
| | Row 8 | 2† | 42.8 | 1.06 | **delivery** 31.1 s, **fresh** 34.8 s, **behind** 37.2 s |
| | | 3† | 35.9 | 1.05 | |
| `partition-three-sides` | Row 4 | 1 | 38.1 | | **line** 1.56 |
| | Row 8 | 2 | 38.9 | | **line** 1.59 |
| `partition-uneven-capped` | Row 4 | 1 | 57.4 | 1.35 | **busy** 10%, **delivery** 15.8 s, **fresh** 18.6 s, **storm** |
| `few-holders`, with its own 70 nodes | Row 4 | 1 | 22.4 | | Nothing |

With chains, **behind** was as late as the heal. They had cost 1.3 to 1.9 bytes for each gained, so most of that waste has gone. The harness found the cores full in all but four of these runs, and the time has hardly changed.
A profile of 12 nodes in such a heal is flat: no function has over 2.5%. The two late runs of `fleet-partition` [were no regression](crowded-heals.md#eighty-nodes).

## Wrong guesses

- **"Orphans need their larger room only while they are far ahead."** The room then shrank just before their parents came, and a node dropped 34,000 in one second.
- **"A catch-up outruns the flood."** On a starved node it does not, and the rules lapsed where they were needed most. A quarter of the flood's rate now counts.
- **"An earlier first sample gets unrelated payments sooner."** They took 12 s in place of 10.
- **"The rules for bursts do no harm in a light backlog."** They made one story on a thin line late, and in another a node was ready too early. They now hold only where slices are large.

## What it costs

- Whoever feeds a node old payments at a quarter of the flood's rate, and at least 200 a second, enlarges its room for orphans, up to the same 256 MiB. Strangers can then fill half of it.
- A supplier that repeats an honest one's counts can pass slices off as empty. Their children, the next survey or a comparison find those. It could already do as much by sending part of each slice.
