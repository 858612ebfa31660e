# How a node knows a circuit's far end again

**Problem.** What a circuit has shown is a debt once it ends. Covering the same far end settles that, but a far end proves no key.
It was known by a hash of the links, each under a random secret, so any restart along them left the debt until expiry ([T292](../bugs/closed/T292-restart-beyond-a-full-node.md)).
To take another node for that far end would deny accepted payments.

| Option | Verdict |
|---|---|
| Go by the name in the setup | It is a hash of the key, which is new at each start by default. And any node behind the carrier could say it |
| Let any later circuit through that carrier settle the debt | The carrier's other peers never held those payments. That is [W344](../bugs/closed/W344-backlog-beyond-two-full-nodes.md) again |
| A new field in the setup, with the far end's pseudonym | It needs a feature bit, and a clone has the same pseudonym |
| Make the whole path outlast restarts | An end keeps one circuit for each path. So the circuit on a dead link would keep out its successor until that link times out |
| **Let 48 bits of the path go by each peer's place, and 16 by the link** | Chosen. No message changes, and an older carrier only makes the way as short-lived as before |

Only the last was built. The others fell by reading.

Each node hashes the place under the secret of its folder, so no other peer of a carrier can work out a path that passes for the holder's.
A guess succeeds once in 2^48, and a link may open eight circuits a second. A carrier can forge any far end, as it could before.

A direct peer says which stamps it cannot read, and settles no debt there. No such word passes along a circuit.
So an end that may be unable to read part of its pool starts its paths from a number of that run, and passes for nobody that it has been.

| Change | Gains by itself |
|---|---|
| The way goes by places | Debts are settled after the far end or a carrier has restarted |
| The debt is saved with its way | Nothing without the first. With it, the same after the node's own restart |

On real nodes, both cases refused for all of the 90 s that were watched before, and now answer about 20 s after the pools are equal. That wait follows every crossing.
