# Why the last nodes of a heal were last

**Status:** its findings are current, and its corrections are [not in the product](#held-back). It follows [the timelines](replay-timeline.md), whose own status says whether their changes are. Every figure here has those, unless it says otherwise.

- **The problem.** The replay healed 80 real nodes no sooner than the stream had. Several simulated heals were so near their limits that any change of timing failed one.
- **How it was found.** Each node wrote a line twice a second, and one for each lane that began or ended. The simulator booked each node's processor time by kind of message. The slowest node was then read line by line.
- **The choice.** Five corrections, and no new mechanism. They shorten the tail of simulated heals. **They do not make a payment cheaper, which is what bounds the real heals.**

## The three tests that had held the timelines' changes back

| Test | Cause | Cure |
|---|---|---|
| A node was ready without 353 payments | Not the replay's. A peer's record was full, and dropped all that had gathered since | A full record makes room for later counts (H890) |
| A stranger left something unproven | A lane for the last half minute ended in vain and left the liar's older landmarks standing. They held up the pulls that show a liar up, so its claims counted for 3.4 s in place of 1.2 | A lane that has brought nothing takes its landmarks with it |
| Delivery took 15.21 s after a surge, for a limit of 15 | Two or three nodes whose flood was 4 s late began lanes for what it was still bringing. The lanes kept the flood out of those slices, and fetched much twice. The code before took 12.7 s | 9.8 to 12.6 s on three seeds with the changes below, which is a new draw. A lane should end where the late flood begins |

## What the slowest nodes showed

The figures are simulated heals, in seconds, for seeds 1 to 3 unless fewer are given. *Eighth* is `nodes_with_an_eighth_of_a_core…`. *Uneven* is `partition-uneven-capped` with 40 nodes, 12 links, 0.185 cores, 500 tx/s and a `transaction_cost` of 14.
Any change moves a seed by a second or two.

| Sign | Cause | Change | Eighth | Uneven |
|---|---|---|---|---|
| | | The timelines' changes | 27.1, 27.6, 23.3 | |
| A real node was sent away at 27,000 a second, with 2 s to go, and took 7 s more. That was the whole tail of its heal | Its holder took its uplink for short. It was enough that half of its peers answered 50 ms late | Three quarters must be 200 ms late | 27.3, 25.3, 27.3 | 31.0, 29.9 |
| Holders still sent followers away | Links that wait for the processor count as congested too | Nobody is sent away while each gets three times the flood's rate. Measured with four times | | 24.0, 26.6, 28.1 for 25.8, 29.1, 29.4 |
| Nodes idled for 1.5 s near the end, and so did their followers | A lane went up to the present only from 65,536 lacking, whatever the rate | From 8,192, and 9 s of the flood | 23.8, 24.3, 24.6 for 25.0, 25.6, 26.8 | 25.1, 28.2 for 25.2, 25.8 |
| A node left a lane that worked | A second lane was refused, and its trial was judged a failure. The slower of the others then had to go | A refusal ends a trial without a verdict | 24.0, 24.9, 24.9 | 24.5, 27.4, 26.5 |
| A node with time to spare got 200 a second for 3 s | Its supplier had slowed down during the pause after that trial | The pause ends when the rate halves | 23.6, 24.6, 25.0 | 24.2, 26.9, 23.9 |

The last three rows were measured one on top of the other, with the first failed rule below in place of the third row. Only the first of them stands out from the noise, and only with an eighth of a core.

**Snapshots took two thirds of a sole holder's line.** In `nor_if_they_have_had_to_insist…` eight peers each asked for 46 kB once a second. Without those the story takes 19 to 24 s on ten seeds, for 20 to 36 and a limit of 35. Only debts need them.

## What failed

| Tried | Result |
|---|---|
| An uplink is short only if nearly all answers are late | Uneven took 25 s for 30, but `few-holders` 26 to 43 s for 14 to 16. **A wrong guess:** a line that is shared fairly delays only the links that fill it |
| Never sending a follower away | Uneven 25 to 26 s, `few-holders` 18 to 24 |
| An uplink is not short while the node misses deadlines | Uneven 24 to 30 s. History is sent at leisure, so a holder whose processor is full is late for 1 to 3% of the time |
| A window of at least half a second of the flood | Eighth 1 s sooner, uneven 2.6 s later. With a whole second, new payments took 5.9 s for 3.2 |
| The long queue on links that carry the flood too | No sooner, and new payments took up to 5.1 s |
| Insisting after 0.5 s; more trials at a node that is short of time; two lanes at most; fresh samples for each trial | Nothing beyond the noise |
| No small replay while the flood is slow | 9.8 to 11.7 s after the surge, for 9.8 to 12.6 |

Those were switches of a line or two each. [The history](#held-back) has them.

## Where the time goes

**With an eighth of a core the listeners are the limit,** and they are 98% busy from 4 s to 20 s. The other nodes are 62% busy, but can follow only listeners.

| A listener's processor | % |
|---|---|
| Reading and admitting the backlog | 37 |
| The flood, in | 17 |
| Sending the flood and the backlog | 31 |
| Lists | 5 |
| All else, of which comparisons are under 3 | 8 |

By that count, with no waste at all, that heal would take about 22 s. It takes 24 to 25. The last are listeners of the side that lacks more, which spend their first 8 s on serving the other side.

**Eighty real nodes are bound by the processors throughout.** These are runs with the trace and all changes above, seeds 8201 to 8203, on a virtual AMD EPYC. **The two scenarios ran side by side, each on 16 of its 32 threads,** which has made heals a third longer before. So they show shares, and [the times alone](#on-real-nodes) are shorter.

| | With chains | Uneven |
|---|---|---|
| Healed in, s | 50.1, 38.6, 39.7 | 48.7, 41.1, 40.3 |
| Half of the nodes were within 8,000 of their peers, s after the first lane | 38, 37, 34 | 42, 38, 34 |
| 90% | 44, 40, 36 | 43, 39, 36 |
| The last | 47, 43, 40 | 46, 41, 40 |
| Cores in use up to the 90%, of 16 | 15.5 to 15.8 | 15.4 to 15.6 |
| … by the relays; the harness and its network; the API; the stores | 8.8 to 9.5; 3.6 to 4.1; 1.1; 0.6 to 1.3 | 8.1 to 9.1; 3.6 to 4.4; 1.0; 0.7 to 1.9 |
| A relay's thread: computing; waiting for a core; waiting for anything else | 12%; 69%; 19% | 11%; 62%; 27% |
| Cores in use during the cut | 5.8 to 6.5 | 2.3 |
| The limit by the lines: the larger backlog of 400 B each, on 150 and 200 Mbit/s | About 9 s | 10 s |
| Delivery at p99, s | 17.4, 12.0, 10.0 | 2.7, 2.7, 2.3 |
| `busy`, % | 0 | 0, 0.59, 0.12 |

The times of threads are the kernel's, from `schedstat`. The pools are in memory, so nothing waits for a disk. The last nodes now end 3 to 9 s after the median. They got 10,000 to 15,000 a second like the others, from one saturated supplier after another.

## On real nodes

`wallets-partition` ran alone, on 80 nodes and 16 quiet cores, with 4 s of warm-up and `--duration 121s`. The builds took turns, with seeds 8411 to 8413. The newer had all of the above, and also the mark and the switch to gaps.

| | `7fa8e656` | The newer |
|---|---|---|
| Healed in, s | **30.3, 31.0,** 28.4 | **32.2,** 21.5, 28.5 |
| Delivery at p99, s | 6.4, 6.3, 5.7 | 5.6, 8.6, 7.2 |
| Bytes for each gained, at the worst node | 1.15, 1.21, 1.23 | 1.18, 1.16, 1.22 |

**That shows no gain,** and the aim of 18 s is missed. The uneven heal was not run alone. Four runs with 1% of loss (T317) overloaded their rig, so they give no times. In the one that was read, 4 of 37 lanes were refused.

## Held back

- **Beside debts,** the lane up to the present from 8,192 drew `at_whatever_moment_she_dies` anew. In seed 15 one slice that was in flight at the death stayed unproven. That is a needless refusal, and no constant was tuned around it.
- **Beside gaps,** the joined build failed at least five tests, among them `peers_that_answer_each_get_with_a_few_bodies…`. They were not traced.
- **Three worlds of the search of losses deny a payment** with the timelines' changes, and not without. In seed 2001444, a node that was followed after a heavy replay went on comparing rarely, also with the follower that alone held something. That rule has gone.
  In 2001425 and 2001941 a node is ready before it has probed a dialler that delivers nothing and dies. Asking for lists early only ends its catch-up sooner, so that race is still there.

The commit "Keep the trace of a heal, and the rules that were held back" has two patches. One has the corrections. The other has the trace, which `HEAL_TRACE` turns on, and the rules that failed, each under a letter of `HV`.

## What stands in the way

1. **The cost of a payment.** The profile is flat. Of the relay's thread, in a heal of 25 nodes: first touches of memory 6 to 12%, finding and adding rows 12, copying 10, hashing 5, names and lists 6, the cipher 3. About a third is the flood. Nothing was gained here.
2. **Trials go on where the processors are the limit.** A node followed eight to ten peers in turn, and two in ten of those stalled and were given up. That costs 3% in duplicates, and by estimate 5% in lists. A node cannot tell that the *machine* is full, since it reads history only at leisure and so is never late.
3. **A copy waits for its lists.** One is open at a time, and comes behind the bodies in the socket. The new node gets 500,000 a second, with its relay's thread 55% busy.
4. **The timelines' changes do not cure [T404](../bugs/open/T404-copying-node-gets-the-last-seconds-last.md).** In `scale copy --transactions 5000000 --peers 1`, on five busy cores, the lane for the last half minute ended after 2 s. Yet that half minute was whole only after 12.0 and 12.9 s, at the end.
   By reading, a few hundred recent payments descend from one that arrived late, whose own parent lies up to two minutes earlier in the log. Pulling such parents by whole slices brought 300,000 payments and 45,000 more orphans, and then stopped. They should be fetched by name.
5. **A restart after a few seconds needs no lane.** In the simulator, at 2,000 tx/s, the backlog was in after 0.5 s. The 900 sketches that followed were its peers' pulls from *it*, and 69 snapshots took another 345 kB.

Not tried: holding comparisons of history beside a heavy replay, since a node now sends 1 to 3 splits a second there; and beginning a second lane farther on, which would put children before their parents.
