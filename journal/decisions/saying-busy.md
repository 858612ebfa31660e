# When to say `busy`, and how to stop saying it

**Status:** superseded by [fair-rate](fair-rate.md).

- **The problem.** What is accepted must reach everyone, so load can be shed only by refusing clients. The first design began that too late: under a mild overload, p99 to the last node was 44 to 70 s.
- **The choice.** Nodes that fall behind tell their peers, listeners pass that on, and a node refuses clients while three in four of its outbound peers see an overload.
  It then reopens by a slow start: it accepts clients for a small share of the time, which doubles every 1.7 s. The share also falls as more submissions come, and rises as fewer do.
- **The number.** Offered five times what the network carries, p99 is 11 to 13 s, and `busy` ends 3 to 8 s after the overload on most seeds. Reopening all at once gives 18 to 21 s.

[T4](../bugs/open/T4-overload-cycle.md) has changed the signals and the reopening since. The code is `pace.rs` and `admission.rs`. It replaces [the first design's vote](overload.md). Figures are simulated, on the sweep's shrunk networks and one or two seeds, unless they say otherwise.

## The three steps

1. A node that cannot keep up with the flood tells its peers that it is *behind*.
2. A listener raises the *alarm*, which on the wire is *sees overload*, if it is behind itself or a third of those that dial it are.
3. A node's *throttle* shuts, so that clients hear `busy`, while three in four of its outbound peers are in alarm.

Peers can lie, so the last two steps also need a *sign*: something in the node's own traffic that bears the reports out.

## The signal

It must come early, must not be raised by one slow node, and must not be something that a few attackers can raise. Stamps were never an option, since clients choose them.
A node's *lag* is how long its promptest upstream peer's announcements wait, on its own clock.

| Signal | Result |
|---|---|
| Most outbound peers say that they are behind | p99 of 32 s, and not one `busy`. Dial-only nodes have the thinner lines and fall behind first, and they are nobody's outbound peer |
| The same, but a listener also reports what it sees among those that dial it, counted by netgroup (chosen) | 8 to 14 s under a mild overload |
| Lag as the age of what arrives | It includes the length of the path. With long paths everywhere, nodes took themselves for late: 11 to 17 s, against 3.6 to 4.5 s |
| Lag by any upstream peer, one on trial too | A new peer has no backlog, so each trial reset the lag to zero, so a node that was falling behind never noticed |

**Waiting time is a late signal.** At five times capacity, each second before clients are refused adds five to the delivery time, and that took 3 s. Announcements queue behind a window
of bodies, and their own wait grows by under a second in each second. The queue's length over the rate at which it drains, as in PIE (RFC 8033), shows the same surge about a second sooner.
That took p99 from 15 to 17 s down to 11 to 13.

**A listener that is saturated sees no surge.** At first it had two signs on which to believe that its inbound peers are behind: its flood has surged, or they are pulling from it. When processors are the
limit, the flood is flat and the pulls starve. Nodes went on accepting for 12 s while half of the inbound peers were behind. The missing sign was the listener's own queue: every one of its outbound peers answers late at once.
But longer paths look just like that, and made nodes `busy` in `long-paths-all.toml`. So a listener's own slowness now only keeps an alarm going, and cannot start one. With no such rule at all, alarms flickered and p99 was 13 to 17 s, against 11 to 12.

**A node cannot see announcements that have not reached it.** In a surge the listeners' uplinks fill first, and the announcements for a dial-only node wait there, behind bodies. A trace showed all listeners in alarm after 1.8 s,
and a quarter of the throttles still open, for want of a sign of their own. Refused clients went to those. Late answers from the upstream peer now count as such a sign. Each row is three seeds of a fivefold surge of 5 s at 8 links:

| Signal | p99 | False alarms when all paths merely grow longer |
|---|---|---|
| As it was | 12.2 to 15.6 s | A few `busy` |
| A node goes on saying that it is behind for a second | 11.3 to 13.3 s | Nearly every throttle shuts |
| No estimate of the queue's time to drain. A lag of 250 ms counts as behind | 13.8 to 14.8 s | None |
| That extra second; a listener's own queue is no sign, but late answers from the upstream peer are | 10.6 to 11.1 s | None, but it shut throttles in heals and bursts of [the search](bugs-found-by-search.md) |
| **The same, without the extra second** | **11.8 to 12.1 s** | None |

## Reopening

Clients that were turned away are waiting, so the load offered is three times what it was. Only the last of these was kept, and of the others only the first was ever committed (`9624f89`).

| How a node accepts clients again | p99 at five times capacity | Why not |
|---|---|---|
| A rate for each node: what it had averaged, rising as CUBIC's window does | 17 to 21 s | It needs a floor for nodes with few clients. Two a second is nothing among 100 nodes, and 120,000 a second among 60,000 |
| A share of the time, steered to hold the flood at what the network had carried | 15 s, but `busy` for 17 s after the end | Each node corrects its share by its own measurements, so the shares drift apart. Listeners' shares rose while dial-only nodes' fell to the floor |
| The same, but the share only ever rises | 13 s, and `busy` for 19 s or more after the end | The slow approach that avoids an overshoot is also slow to open when the overload is over |
| A share that halves for every 2.8 s of refusing, and doubles in 1.2 s | 11 to 14 s, and `busy` for 8 to 13 s | After the overload it takes 5 s more to open, for clients that have mostly left |
| **A share that halves in 4.5 s, doubles in 1.7 s, and varies inversely with the rate of submissions** | **11 to 13 s, and `busy` for 3 to 8 s, but now and then over 10** | It overshoots in every cycle, by design |

We expected the second row, a feedback controller, to win, and spent most of the time on it. But the loop takes 1.5 to 2 s from admission to a dial-only node's queue and back, and no setting of its gain was both stable and quick.

The last row joins the first and the fourth. At a node with many clients the share amounts to a limit on the rate, so the node is fully open as soon as they ask for less than that. At one with few it stays a share of the time, which needs no floor. No sweep has nodes with so few clients,
so that half is untested beyond the throttle's own tests. Doubling in 2.5 to 7 s (`b5f2a54` has 2.5) overshoots less, but left the slowest lines idle: as little as 66% of capacity was accepted, where the scenario demands 70%.

**All nodes must refuse and accept together.** A client that is refused tries another node, so a few that still accept let in the whole load. Twice we saw the network settle at exactly its capacity, with a third of the dial-only nodes
falling ever further behind. One cause was alarms that flickered around their threshold, so an alarm now starts when one in three of a listener's inbound peers is behind, and ends at one in six. The other was nodes that were just
keeping up, and so had no sign of their own to bear the alarms out. A sign now counts for 20 s.

## Real nodes

Thirty nodes with 8 links shared three cores, in development builds, and each row is one run. They carry 15,000 to 24,000 tx/s.

| Offered | Clients give up after | p99 | |
|---|---|---|---|
| 27,000 tx/s for 25 s | 3 s | 11.6 s | `busy` ended 3 s later. Only 8,200 tx/s were accepted, and the clients ran late |
| 28,000 and 34,000 tx/s | A minute | 28 and 33 s | A transaction cost 12 to 14 µs, against 4.5 to 5.8 under a load that is carried |

A trace of such a run showed throttles that shut within two seconds of the first node's falling behind. The delay came later, from [retries that arrived in bursts](bursts.md) with old stamps. What the flood misses of those is not passed on, so each node pulls it for itself.
The second row is from after that fix, and has not been traced.

## What it does not do

- **A node with room to spare never refuses.** To it, an overload elsewhere looks exactly like peers that all lie, and we chose to resist the lie. If most nodes are of that kind and clients move to them, the slow ones fall behind.
- **`busy` can outlast the overload by more than 10 s.** That is when the load ends just as nodes begin to refuse again.
- **A burst of three times the peak, over TCP windows that have yet to open, passes for an overload** in a network of a few nodes.
- **At 32 links, a fivefold overload costs 30 to 60 B of duplicates.** Every peer holds a different part of each slice, so a claim waits long for other peers' pulls of the same slice, and after 3 s is [pulled anyway](siege.md#how-long-a-miss-waits). Without that timeout duplicates fell
  from 52 to 10 B, and delivery was no faster. But it is what defeats a siege, so it stays. Lengthening it while the node's own line has a queue did not help.
