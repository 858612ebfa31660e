# Delivery times that a wrong stamp does not move, and traces

**Status:** current. It supersedes the measure of delivery time in [live-page](live-page.md).

- **The problem.** Delivery time was the age on arrival by the client's stamp. One client with a clock 60 s slow, sending 2%, moved a fleet's p99 from 0.3 s to 71 s. And nothing said from whom a node had got a payment.
- **The choice.** What the flood brings is judged by what came with it. One that is older than four times the median of 2 s, and a second more, counts at that median. What the repair brings always counts by its stamp.
- **The number.** With that client, p99 is 0.199 s, as it is without.

Twenty nodes on loopback, at 7,000 a second for 15 s, of which one client sends 140:

| Its clock | p99 by stamps | p99 corrected | p99.9 corrected | Counted as misdated |
|---|---|---|---|---|
| Right | 0.199 s | 0.199 s | 0.287 s | 0 |
| 60 s slow | 75 s | 0.199 s | 0.286 s | 39,900: its 2,100 at 19 nodes |
| 3 s slow | 3.97 s | 0.199 s | 0.283 s | The same |

## Options that were not built

| Option | Against it |
|---|---|
| Count every transaction at the median | It erases the real tail |
| A median for each link | A first hop may carry only the wrong client's transactions |
| Leave out all that is old | It hides a heal, and an overloaded flood |
| Send the origin's time with a sample | It is exact, but needs a message, and gives nothing until all nodes on a path are upgraded |

The price is that one origin's slow uplink looks like a slow clock. `tidewire_arrival_age_seconds` stays for that, beside the new metric on the dashboard.
A clock that is under about a second slow is not corrected, and nor is a client that sends most of the traffic.

## Traces

An entry for each payment would take 2 GB for ten minutes of 100,000 a second. But the transactions of one message lie side by side in the log, and the pool's index already leads from an ID to its position.
So the node keeps 32 bytes for each run of positions, in a ring of 4 MiB. Its cost in processor time was not measured apart.

A trace names the origin for certain, where [spies](origins.md) can only guess. So it is under `/v1/admin`.
