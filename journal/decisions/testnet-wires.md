# Putting a wide-area network between processes, without root

**Status:** current.

- **The problem.** A node's overhead must not be taken on its own word. The test network has to delay, cap, cut and count every link from outside, on a laptop, with no privileges.
- **The choice.** A SOCKS5 proxy for each node, which models TCP's back-off and its window.
- **The number.** With the modelled window steered towards 25 ms of queue, eight links use all of a node's capped bandwidth, and are delayed by 52 to 60 ms. A fixed window gave over a second.

## The options

Only the last was built.

- *Network namespaces with `tc`, or TUN devices.* Real TCP, headers included, but it needs root and Linux.
- *Delays inside the node.* Cheap, but then the thing measured is not the thing shipped, and it counts its own bytes.
- *One forwarding port per listener.* No change to the node, but every dial comes from 127.0.0.1, so the source is unknown
  and neither a round trip nor a partition can be chosen. A port per pair of nodes fixes that until nodes tell each other addresses.
- *A SOCKS5 port per node.* Chosen. The port names the source and the request names the destination, addresses mean the
  same to everyone, and `--proxy` is something operators want anyway.

The price is that streams are carried and not packets, so whatever matters about TCP must be modelled. Two things do.

**Back-off.** A proxy that resumed a stalled stream at the instant of the heal would flatter a node that never redials. So
a chunk that meets a partition is tried again at doubling intervals, as is a dial.

**The window.** A proxy that reads as fast as it can hides an endless queue, and the sender never feels a cap. I measured
three windows in virtual time, with senders that write all they can into a node capped at 150 Mbit/s
(`cargo test -p tidewire-testnet a_cap_is_filled`, printing its `results`). The delay is on top of the distance, and
includes the test's 64 kB buffer before the pipe, which is 28 ms at an eighth of the cap.

| Window | 8 links: Mbit/s each | 8 links: delay | 1 link: Mbit/s |
|---|---|---|---|
| Fixed, at the cap times the round trip | 18.8 | 1.0 to 1.5 s | 150.0 |
| Doubles while the queue is under 25 ms, and halves above | 18.2 to 19.3 | 60 to 107 ms | 140.6 |
| Doubles while there is no queue, then is steered towards 25 ms | 18.8 | 52 to 60 ms | 150.0 |

The fixed window is right for one link and eight times too large for eight, which is just the state of a node in a heal:
live transactions would have waited a second behind history, through the harness's fault. With the second I first blamed
the 2 MiB ceiling for the idle cap; raising it to 3 MiB gave only 143.3. It was oscillating, since a change shows only a
crossing later. The third is in the code. The first two were a few lines' edit each, and were not committed.
