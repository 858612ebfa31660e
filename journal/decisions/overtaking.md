# When a pull overtakes the flood

**Status:** current.

- **The problem.** A listener passes on what the flood brings, and not old history that it has pulled. But a transaction with a wrong stamp looks like history while it is still in flight. If a pull got it first, the flood ended there.
- **The choice.** A listener remembers for 5 s what it has pulled. If a peer announces or pushes one of those in that time, the transaction is still in the flood, and the listener passes it on.
- **The number.** With all clients' clocks wrong by up to 5 s, the slowest delivery fell from 11.1 s to 0.7 s.

## How we knew

The [bridge](bridge.md) gives payments stamps that are seconds old, and with it we measured a p99 of 8.5 s where 0.7 was usual. Our scenarios had errors of up to 90 s, which spread the late stamps so thinly that a pull seldom meets one in flight.
The same fault was behind a [besieged](siege.md) node's slow submissions: its honest peer had pulled them, so announcing them again did nothing.

## The options

| | The slowest, with wrong clocks | A besieged node's own, at p99 | |
|---|---|---|---|
| Pass on only what has a recent stamp | 11.1 s | Over 10 s | |
| Pass on all that is pulled, unless much has come lately | 0.7 s | 8.4 s | The start of every heal was flooded, to peers that had held it too long to know its short ID. Duplicates rose from 0.8 to 3 B |
| The same, only for pulls that are small and not cut short (`89a1b77`) | 10.4 s | 9.4 s | Each condition that kept a heal out also kept a race out |
| **Wait for the flood to bring it too** | **0.7 s** | **5.5 and 7.4 s** | One bit in the table of short IDs, and a queue |

These are simulated, on 40 nodes and one or two seeds. The middle two guess whether others lack a transaction. The last does not have to: if a peer is flooding it, it is in the flood.
