# More than one connection for a link

**Status:** current.

- **The problem.** One TCP connection bounded a node's whole stream. With 1% of packets lost, 7,000 tx/s took 18 to 24 s at p99, and about half were refused. At 100,000 tx/s, Linux's send buffer of 4 MiB carried too little across an ocean.
- **The choice.** A link whose writes wait asks for BBR if it has lost packets. If that is refused or not enough, it opens more connections, its *lanes*. Each write goes to the lane that will send it soonest. [The reference](../../docs/transport.md) has the rules.
- **The number.** At 1% loss p99 is 2.5 to 3.6 s, and nothing is refused. Fourteen nodes carry 100,000 tx/s at 0.8 to 1.3 s.
- **The misses.** We aimed for 3 s at 1%, which two runs of six missed; for 5 s without BBR, which two on an overloaded rig missed; and for 2 s at 0.1%, which five missed.

## The figures

They are from Kestrel's acceptance rig, which is not in this repository. It carries real packets between network namespaces, with round trips of 25 to 300 ms.

    rig tidewire --tmpfs --nodes 50 --outbound 16 --seconds 25 --mtu 1500 --loss L --seed N
    rig tidewire --tmpfs --nodes 14 --outbound 5 --seconds 10 --rate 100000 --seed N

| p99 in seconds, seeds 1 to 3 | `c1710f9c` | Now | Cores |
|---|---|---|---|
| 1% lost | Not run | 2.8, 5.6, 2.7 | 14 of a VM of 32, beside another run |
| The same with `--no-bbr` | Not run | 6.0, 7.1, 2.5 | The same |
| 100,000 tx/s | Not run | 0.8\*, 1.3\*, 1.3\* | The other 18 |
| 0.1% lost, in turn | 8.3\*, 12.4\*, 10.9\*; up to 18% never accepted | 2.6, 2.1\*, 2.4\* | Five, of a machine that was running all tests |
| 1% lost, in turn | 36, 22, 19\*; 52 to 64% never accepted | 8.2\*, 25\*, 16\*; up to 23% never accepted | The same |
| The same with `--no-bbr` | | 20\*, 15\*, 7.5\*; up to 20% never accepted | The same |

The rig called the runs with a star overloaded. Five cores are too few for 50 nodes, so the last two rows show mainly that loss on top of starved processors still collapses.
The first three rows are release builds, and had no `busy`. A dev build with 44 nodes took 1.5 s at 0.1%, and with 30 nodes 2.0 s.

They were timed again on VMs of 32 cores, with thin LTO and 10 to 16 cores for each run. The first two columns took turns.

| p99 in seconds, seeds 1 to 3 | `c1710f9c` | As `d41c4bc9` | As `76999305` |
|---|---|---|---|
| 0.1% lost | 7.2\*, 5.8, 13.9\* | 2.8\*, 1.8, 2.3 | 2.3, 2.1\*, 3.0 |
| 1% lost | Never, 38, 31\*; 48 to 66% never accepted | 2.99, 3.27, 2.96 | 2.8, 3.6\*, 2.5 |
| The same with `--no-bbr` | | 5.6\*, 4.3, 10.1\* | 4.9, 3.1\*, 3.2 |

The new builds refused nothing, except in the run of 10.1 s, of whose time the host stole half.

## The worst seconds

Most seconds take about 1.2 s at 0.1%, and 2 s at 1%. The p99 comes from single nodes that only dial, for three or four seconds each. Traces of 28 nodes showed three causes:

1. **A node left a warm link for a cold one.** After 10 s, a standing queue passed for a longer path. A peer is now left for a nearer one only if that gains more than a cold link loses.
2. **It gave up the flood just as a new link had opened.** `76999305` gave such links more time. That hid real overloads, and [was removed](late-flood.md#what-lost), so the last column above is not quite the present code.
3. **BBR takes some 2 s to regain its rate after a lull,** even on a path of 30 ms. This seems to be why 0.1% misses its aim. Starting it afresh (`b29d75fe`) took 1.2, 2.7, 3.3 and 5.1 s against 2.0, 2.2, 2.4 and 1.9, and was removed.

## The options

An earlier trial on `c1710f9c` compared them, with dev builds and one run each. The figures are p99 in seconds.

| | 25 nodes, 0.1% lost | 25 nodes, 1% lost | 8 nodes, 80,000 tx/s |
|---|---|---|---|
| Unchanged | 5.7 | Over half refused | 1.4 to 5.2 |
| BBR | 1.3 | 3.0 | 6.0 |
| Dividing the flood among three upstream peers | 2.6 and 5.0 | Over half refused | 1.7 to 8.8, and once 44% refused |
| Wider windows in the protocol | 5.8 | Over half refused | 5.4 |
| Lanes | 1.8 | 6.6 | 3.5 |
| Lanes and wider windows | 1.7 | 4.9 | 1.0 to 1.4 |

BBR does most for loss and nothing for a high rate, and a host may forbid it. So we built both, with [windows that grow with the rate](heavy-flood.md).

## How many lanes

The first rule gave a lossy link 8 lanes, and then 32. Without BBR, single nodes fell ever further behind. Their upstream peers were 240 ms away, where 32 lanes barely carry the load. And many idle links had 8, for one large message each.
Now a short link gets lanes for three times what it has just carried, by the mean of its measured windows, up to 64. The same rule serves for full buffers.

| 36 nodes, 1% lost, no BBR | p99, s | Overhead, B |
|---|---|---|
| 8 and then 32, dev build | 5.6 and 3.2 | 8.4 and 8.3 |
| By rate and window, thin LTO, one run | 2.8 | 7.2 |

A node then held 110 connections on average. With BBR a lossy link has three.

## Which lane

The surge passed on the test network, whose proxy hides the real windows. On real machines it took 12.9 s, and idle nodes had up to 60 MB unread in their sockets.
The receiver opens frames in order, so one late frame holds up every lane. Two rules gave frames to a lane that had only just connected:

1. A lane whose socket was full was passed over. When all warm lanes were, the cold one took up to 1 MB.
2. A lane with 3 MB in flight counted as having no room, however long the wait. So the search went on to the longest wait, and gave the cold one a second of its own work.

| Four nodes, from rest to 100,000 tx/s at once, delays × 1.3. p99, s | BBR, seed 1 | Cubic, seed 2 | BBR, MTU 60,000, seed 3 |
|---|---|---|---|
| Before | 1.6 | 8.2 | 13.2, and 25% never accepted |
| The link waits for the soonest lane | 1.0 | 2.8 | 6.3 and 7.9; 33% and 5% never accepted |
| And [a link that is opening is not behind](heavy-flood.md) | | 4.8 | 9.7 and 7.7; 24% and none |
| And a full buffer is only a short wait | | 2.6 | 3.7, and all accepted |

These are single runs on five cores of a busy machine, and the rig called most of them overloaded. With cubic on seed 3, the last row took 3.5 s and 7% were never accepted, which I did not trace.

My wrong guess was that the relay's thread napped while data waited, since one read for each nap comes to the very 8 MB/s that I saw. Sampling both ends' queues showed the cold lanes.

## What is left

- Without BBR, a lossy link takes the share of dozens of connections at a bottleneck that it does not fill.
- A cold link still needs some 13 round trips for 100,000 tx/s and its backlog. Opening all lanes at once would save three, by reckoning, and was not built.
- Neither the test network nor the simulator has shown a cold lane holding up a link, so only a unit test guards the choice of the lane.
