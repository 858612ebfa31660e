# T2: what was accepted before a thin uplink was noticed came late

- **Kind:** Late payments
- **Summary:** What a node accepts before it notices a thin uplink can take 10 to 90 s. A listener that is offered three times its line misses 10 s in a tenth to two thirds of runs. *No fault needed.*
- **State.** Partly fixed. Real nodes in five kinds of network took 3.5 to 8.8 s at p99 in 14 runs of 15, on crowded cores. A listener that is linked both ways has the least margin, and once took 10.9 s, and once 25.5 s on cores that were far more crowded. Behind the kernel's own shaper, four kinds took 3.5 to 6.2 s. Simulated listeners behind a router that drops nothing still take 8 to 14 s, most of which is [what TCP has already sent](../../decisions/thin-uplinks.md#what-tcp-has-already-sent).
- **How it showed.** 11 to 22 s, since all that is accepted until then has to leave too.
- **Cause.** A receipt counted as prompt by a timeout that the node's own queue lengthened. Meanwhile it pushed three copies of everything, and a listener offered it to all its neighbours too.
- **Fix.** Promptness goes by the least round trip. Once a receipt is overdue, batches are only announced, and to one peer. If the line has just carried such a load, clients get their window 0.7 s into a stall with late receipts, and 1.1 to 1.6 s into one with none.
  While they have it, the node does not take itself for behind, which had delayed what it was owed.
- **Test.** `a_node_with_one_peer_that_is_offered_eight_times_its_line_says_busy_in_time` and those after it. `so_does_a_listener_that_is_linked_both_ways` is expected to fail.
- **Cost.** During a hiccup of over a third of a second, batches take a round trip more and have one first hop.
- **Failed attempts.** Forgetting a batch after 5 s let new ones starve it: 43 s on real nodes. Taking a full send buffer for evidence made a node `busy` in a one-way cut. Not closing links was slower on most seeds.
  At first, the queue that the window keeps passed for a longer path after 10 s, and so widened the window. In one run the others' payments then took 25 s to reach the node (`the_queue_that_the_window_keeps_does_not_pass_for_a_longer_path`).
- **Attacked:** the others' payments came late too ([T23](../closed/T23-late-behind-its-own-queue.md)). The story that is expected to fail takes 13 to 16 s in eight timings: three copies of the first half second are in the queue before any receipt is overdue, and they and what is accepted are 9 s of the line.
- **The run of 25.5 s** was of `f97a773`: a listener with six peers, linked both ways, whose line fell to 1 Mbit/s under a load of 3.2. The machine was so crowded that the clients stalled, and then sent 2,200 payments in the first second of the thin line.
  The node accepted 3,800 in the 3 s before it said `busy`, which are 12 s of that line for a single copy. Those were the late ones, and nearly all of their time went before the first hop.
  Eight of its twelve links were closed and made again within 6 s. What it accepted once the backlog had left took under 5 s. The same seed took 8.4 s with four cores to itself.
- **Nodes that only dial** show it too, if they are offered many times their line. In stories at 13 times a line of 30 kB/s, the slowest took 14.5 s with one peer, whether or not that had a slot left, and over 70 s with three.

## The search

[The search of thin lines](../../decisions/busy.md) begins each load at once, on links that have carried nothing. In one world in eight, over 1% of what is accepted is late because it came in the first seconds. That was one in four.
Most are offered three to eight times an uncapped line, or have payments that each take it a second or two, and the slowest then takes up to 90 s. `busy::what_is_accepted_in_the_first_seconds_arrives_in_time` is expected to fail.
A node with `--max-upload` knows its line, and is late only in corners.

## With the fair rate

[The fair rate](../../decisions/fair-rate.md) does not reach this: one thin uplink is one report, and its own detector is unchanged.

## With one queue

[One queue](../../decisions/one-queue.md) did not help: 50 of 400 worlds are late at first, where 47 were. Until the first receipt, a thin line still looks like a cold link.

**On real nodes it is worse for a listener.** One with six peers, linked both ways, is offered 3.2 Mbit/s while its line falls to 1. These are the seconds at p99 for what it accepts, where 10 are promised.

| Build | Six runs | Over 10 s |
|---|---|---|
| `0fd45181`, before | 7.9, 7.7, 9.1, 9.6, 9.5, 7.6 | None |
| `8751b974`, with one queue | 9.5, 9.1, **10.9**, 8.8, 8.7, 9.5 | One |
| `4e2b3a4e`, with its two later changes | **10.6**, **13.8**, **10.4**, **11.2**, 8.1, 9.3 | **Four** |
| `b69eb904`, in the dev profile on overloaded cores | **12.4**, 8.5, **10.0**, 9.6, 9.8, **14.4** | **Three** |
| `47dae6e4`, in the dev profile | 8.3, 9.0, 8.9, 8.3, 8.8, 8.1 | None |

[Side by side](../../decisions/one-queue.md#the-thin-listener), the earlier design is 0.9 s quicker. The release keeps one queue, so this trial can miss its 10 s.

## Half the patience

A queue was given half as long before it told against the line (`0d2d4472`). In five runs each of the real `thin-listener`, side by side, p99 was 7.8 to 9.5 s with that and 8.0 to 8.9 s without.
Of the search's seeds 0 to 299, 31 were late at first against 33, and 13 later against 11. It was removed.

Without it, on 16 fresh seeds in the dev profile and on crowded cores, 14 took 7.7 to 9.9 s, and two took **10.2 s**.

## Where the time goes

In three traces of the real `thin-listener`, 1,500 payments were queued when the window came, which are 4.7 s of the line. The line then stayed nearly full, and carried about 2,000.
Peers whose links had been closed came back and each pulled one slice, 8 to 40 payments every half second. The first hop asked for some of the same, and paused for up to 3 s.

Five rules were tried against that, by the switches of `d824da75`, and removed. All ran in the dev profile on four cores, which were more crowded for these than for the first row.

| Switch | Rule | Seconds at p99 |
|---|---|---|
| | None | 8.2 to 9.5, in six runs |
| `e` | The window comes 0.3 s sooner for a known load, and links are closed 0.5 s sooner | 8.7, 8.7, 9.6 |
| `h` | A late first hop is kept for 3 s | **10.9, 11.7, 12.0** |
| `k` | A first hop keeps announcements while it pulls | 9.0, 9.2, 9.3, **11.1** |
| `q`, a draft | Pulls of queued slices are refused | **11.2, 11.6, 12.2** |
| That and `h` | | 8.4, 9.4, **10.6** |
| `q,h,k` | Only those that are due to the first hop are refused | 7.4, 9.6, **10.6, 11.2** |

With `q` and `h`, most of the queue left in 4.5 to 6 s. But 100 to 280 kB then had to be pulled after all. Why the first hop did not take those was not found.
