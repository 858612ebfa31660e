# Probing a path that has lost a large packet

**Status:** current. It replaces the fix of [N492](../bugs/closed/N492-path-drops-large-packets.md), which watched every link for its first 15 s.

**The problem.** That fix's case failed by chance ([N1040](../bugs/closed/N1040-stand-ins-hide-a-narrow-path.md)). One dialler's log showed a hundred links in a minute. Its stand-ins replaced each before the third retransmission, which was the only evidence that counted.

**The choice.** A link that ends in the retransmission of a large packet makes its address a suspect. The next link sends one full packet of padding, and is reset if that is lost.
The padding is marks that skip no frames, which 0.2.1 reads too. A dialler also probes all its other new links for a minute, since the tunnel may be its own.

These are the seconds until a payment had crossed, as least, median and most. Each column is thirty runs of the case, side by side on five cores of a busy machine.

| | Watching new links | Probing suspects |
|---|---|---|
| To the dialler with five listeners | 7, 22, 37 | 4, 6, 11 |
| From it | 4, 17, 33 | 4, 5, 9 |
| One link, narrow one way | 20, 21, 21 | 12, 15, 16 |
| One link, narrow both ways: the later payment | 31, 31, 31 | 23, 26, 26 |
| Runs that failed | 1 | 0 |

**Where the 26 s go.** Twenty are two links that are silent for 10 s each, and the rest two probes and their dials. The second end sends nothing large until the first end's answers pass, so it has no suspicion before then.

**What it costs.** After a partition, a link may begin with one packet of padding. A path that is narrow from a link's first seconds takes a probe longer than it did.

**False alarms.** Nine pairs lost 0 to 15% of their packets at random, and were cut for 14 s of every 20, five times, under payments of 3 kB. In three runs, all 54 nodes were left sending small packets by the watch, and none by the probe.

## Not built

| Option | Why not |
|---|---|
| Fewer retransmissions for the old verdict | Any lossy line would pass for narrow. And the dialler would still learn only of the listeners that it had happened to send much |
| Small packets after any link that ends stuck | Every heal of a partition would then cost a system call for each 512 bytes |
| Small packets to all, once two listeners are found narrow | Two listeners could stage it |
| A probe on every link | It would save the second 10 s, but add a packet each way to every feeler |
| `TCP_MAXSEG` at the dialler, which narrows both ways | A path that is narrow one way would pay both ways, and the listener would never tell its operator |
