# Where the time of a heal goes

**Status:** its findings are current, and most of its changes were [held back](#held-back) until [heals-in-step](heals-in-step.md). It follows [the replay](replay.md), which took 29 to 40 s on 80 real nodes where its trial had taken 15 to 25.

- **How it was found.** Each node wrote a line twice a second: its lanes and their states, what had come by lane, pull and flood, and what it still lacked. These were summed over the nodes, beside the processor time of each thread.
- **The choice.** Six small changes, and no new mechanism. The trial's lanes for live stamps and its room for children were not built.
- **The numbers** are [at the end](#results). **Heals without chains are faster, those with chains are not, and every target is missed.**

Unless it says otherwise, a figure here is from one run of 80 real nodes on 16 quiet cores, with seed 7101, a cut of 90 s and 4 s of warm-up. Seeds differ by up to 7 s, so the counts say more than the times.

## Two clues were false

- **"Ordinary pulls run beside the replay, 10 to 160 times the trial's number."** The counter of pulls counts a lane's gets too, and the trial's did not. A node sent 9 to 22 pulls a second, which brought under a tenth of its backlog.
- **"Descendants pass through the orphanage 75 times as often."** The trial did not count the children that it parked. It held 1,000 to 6,000 at a time, against 7,000 to 20,000 here.
- Windows were not too small either: 2 to 5 MB at the median.

## What the timelines showed

All 16 cores are full throughout, in the trial too. So a heal takes the processor time that it wastes, and then waits for its slowest node.

| Sign | Cause | Change | Its gain |
|---|---|---|---|
| In the uneven heal, 186 lanes for the last half minute and 334 for neglected peers. Three names were listed for each payment gained | Nine nodes in ten had gained nothing during the cut, and so passed for new. Their logs then had two fronts, and peers' landmarks at the other front started more lanes | Only a node that has no history takes the last half minute of a short one first | 0 and 20 such lanes, and 1.2 names. With the last two rows and a hold on comparisons that was taken back, 15,000 a second became 24,000 |
| With chains, the rate fell by half from 15 s on. A third of the lanes were waiting for lists, and a node began ten | A lane's stamps ended 5 s before it began, so the last 3 s of the cut needed a second lane. That came only after 33,000 names in vain, an end, a sample and a choice | A lane for a large backlog goes up to the present. One that meets what is held goes on to its sequel | Four lanes a node. With the last two rows and that hold, 29.9 s became 26.8 |
| One node had gained nothing after 21 s, when half had finished. The heal took 33 s | By reading: a node that insisted chose among the peers that had most. Those were the few holders, which had one place each, and it asked them in turn for ever | A peer that has refused goes last for 5 s | Not shown: the final run took 34 s, and was not traced |
| A fifth of the lanes had no names in hand | By reading: each list was asked for after the gets, and so came behind their bodies | It is asked for first, and two windows ahead | None in a story with a round trip of 300 ms. Not timed alone on real nodes |
| Serving took 11% of the relay's thread, and hashing 6 of those points | The sender hashed what the receiver hashes anyway | The sender goes by the record's checksum, which covers its place. The receiver still checks each body against its name | 6% of that thread, by the profile |
| Parents were looked up on the disk | A replay seals a segment every few seconds | The last 200,000 rows stay in memory meanwhile, and batches have 160 kB where no flood waits behind them | About 3% by the profile. The batches were not timed alone |

The profile is of 20 nodes with chains on five busy cores. It is flat: admitting takes 13%, the flood and its orphans 17, serving 11, decoding 10, sockets and ciphers 13, choosing names 5 and comparisons 4.

**The floor on this machine.** With chains, the load takes 6.3 cores before the heal. A payment of the backlog cost 4.7 µs on the relays' threads, and 2.5 more in the harness, the store and the API. For 25 million that is 19 s on the other cores, and the first 3 s go on linking and sampling.
Without the 2.5, which real nodes on their own machines mostly do not share, it would be 12 s. So 18 s here needs a cheaper payment, and no better rule.

## What failed

- **No comparisons of history beside any heavy replay,** as in the trial, and not only at a congested node. With the trial's window, places, batches and rows, the uneven heal took 33.0 s for 40.7, and the one with chains 28.1 for 29.9.
  But what the flood misses then waits for up to 20 s. In a story with large batches an unrelated payment took 20 s for 8, so it was taken back. **That may have cost the gain with chains:** all runs of 25 to 28 s had it, and the final ones do not.
- **Sequels up to the flood's own slices,** as a cheap lane for live stamps. The flood keeps out of slices that a lane is fetching. Delivery took 8.3 and 9.3 s at p99, where the run before had 4.3, and a node under siege by tricklers took 23 s.
- **Three places, whatever the uplink.** It halved the refusals, and the uneven heal took 31.5 s for 33.2, with a lower rate. Thin uplinks need the rule.
- **Rationing orphans in every heavy replay,** and not only at a congested node. As many came.
- **Batches of 160 kB on every link.** The flood waited behind them on a line of 32 Mbit/s, and missed payments.
- **A second lane only below 9,000 a second, or for more than 25 s.** With 16,000 and 12 s, and three places, the heal with chains took 25.0 s for 26.8, for 1.22 bytes in place of 1.14. The second pair stays.

## Traps

- The first run on a fresh virtual machine pays for touching its memory. The stores' writers took three cores in place of one or two, and the trial 31.5 s for its usual 23. Fill `/dev/shm` once beforehand.
- In the stories, `set_uplink` lets a node's messages overtake those that wait in its peer's downlink, which TCP never does. With larger batches that once had an honest peer taken for a liar.

## A copy

**T404.** The lane for the last half minute was given up after 0.2 s, since 888 of its first 2,993 lacked a parent. The first of any range of stamps do, and so do the children of late stamps.
It now ends only if most are orphans, and takes the late stamps that lie among the recent ones in the log.
In the story, a node lacks under 900 of the last 90,000 after 12 s, and 1,190 without that. **The benchmark was not run again,** so the bug stays open, and the rate of a copy is not known to have changed: it was 387,000 a second before, on five busy cores.

**Such a lane spoilt heals with chains.** All that it brings is orphans. Pulls then sought their parents backwards through the history, until the main lane ran into those slices and waited. It now drops such a batch and ends. A far node heals in 25 s, for 29 before and 33 with the other changes alone.

**Not tried:** answering peers' probes by counts alone during a copy, which once saved 13%. Each peer would see a difference in ranges that the two have in common, and could then deny less.

## Results

These ran in turn, with fresh seeds, and without the trace. [The results](../../results/archive/0.2.md#heals) have the command. The build is these changes on `c2289aba`, before gaps replaced debts.

| | 0.2.1 | Now | The replay before, on other seeds |
|---|---|---|---|
| With chains: heal, s | 28.3, 32.7, 28.6 | **36.1, 32.9,** 28.6 | 29.1, 36.0, 34.8 |
| … delivery at p99, s | 5.9, 9.4, 12.2 | 8.7, 7.2, **17.0** | 9.0, 9.5, 6.9 |
| Uneven: heal; `busy`; bytes for each gained | | **34.2 s;** 0; 1.09 | 40.0 s; 2.2%; 1.14 |
| Fleet: heal; new payments | | 20.8 s; 3.8 s | 23.4 s |

**What to try next,** by what the timelines showed:

1. The slowest node sets the time. When half have finished, it still lacks half. Those that have finished then spend the processors on what has gathered since, and flood it with orphans. Trace that node, not the sum.
2. Hold comparisons beside a heavy replay again, but go on with the young zone, so that the flood's misses are found.
3. A second lane beside a fast one never catches up with it. It lists 65,000 to 100,000 names in vain, and ends. It should begin at a landmark that has not been asked for.
4. A holder whose peers merely wait for a processor takes its uplink for short. So does one on a lossy path (T317).

## With an eighth of a core

After gaps replaced debts, this simulated heal took 34.6 s. Listeners with three to six followers gained 500 a second, and those behind them ran dry, while the others gained 1,500. These are single runs of seed 1 on `5b1bedff`, which any change of timing draws again. None of the changes is in the product.

| Change | Heal, s |
|---|---|
| A lane up to the present from 8,192 lacking, and not from 65,536 | 30.2 |
| Marks in place of lists of IDs during a replay | 31.4 |
| Three places always | 35.7 |
| No second lane at a node that is short of time, unless 40 s are left | 38.5 |
| The first, second and fourth | Under 30 |
| The first for backlogs over a minute old, and the second if short of time, on `1758eccc` | 32.8 |

## Held back

`ab6850c8` has all the changes to the protocol above. Beside debts, a full run failed three tests with it that pass without it. It had been tried only on some of the tests.

| Test | With it |
|---|---|
| The oracle's seed 1001473 | Node 4 is **ready without 353 payments** at 161 s. Its only peer has a cap of 100 kB/s |
| `a_stranger_leaves_nothing_unproven_where_an_outbound_peer_is_whole` | Fails |
| `comparing_on_32_links_does_not_keep_the_processors_overloaded_after_a_surge` | 15.21 s at p99, for a limit of 15 |

None is traced, and the last may be only a new draw of a marginal test. But the first is a wrong answer, and the commit's one measured gain was a single uneven heal, 34 s for 40. So it is out until those are traced, and with it the fix of T404 and the gain in H451.
The sender still does not hash what it replays (`dcc1b219`). That alone has not been timed in a heal.
