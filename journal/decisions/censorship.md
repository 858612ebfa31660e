# A colliding short ID kept a payment from a node

**Status:** superseded.

> **Of the first design.** This code is gone, and can be read at `d40050c`. [The last section](#in-the-second-design) says what holds now.

- **The problem.** One inbound peer could keep a chosen payment from a node for as long as it liked. It announced the payment's short ID first, answered with another transaction that it had
  ground to share that ID, and announced it again. The repair always deferred to a short ID that had been requested.
- **The choice.** The repair defers to one request for each short ID, and never to a second.
- **The number.** The slowest chosen payment took 21 s, which was until the attacker hung up, and then 7 s. Never deferring is simpler, but costs 44 B of duplicates in an overload, against 0.16.
- **The lesson.** The flaw was not the narrow ID, but a wait that the attacker could renew.

## The options

Every peer knows a node's [salt](salts.md), so a 20-bit collision costs a million hashes. In a test the payment had not come after 10 s, and its 41 MB of children were fetched over and over: 158 MB in a minute.
These are bytes of duplicates for each transaction, as the mean of four simulated seeds, with switches that were not kept.

| | `overload.toml`, 24 nodes | `partition-uneven-capped.toml`, 24 nodes at 2,000 tx/s | 40 nodes with `--processor-wait 300ms` |
|---|---|---|---|
| Always defer | 0.12 | 0.00 | 12.8 |
| Never defer | 44.0 | 0.27 | 33.8 |
| **Defer to one request** | 0.16 | 0.00 | 13.7 |

With a quarter of the nodes short of CPU the three could not be told apart, and I nearly took the simplest on that evidence. Only reasoned about:

- *A timer.* It cannot tell a slow download from a renewed one. The request's serial number can.
- *One record for all peers,* or the same record for parents. An attacker would fill the first, and any heal the second.
- *Wider IDs* only raise the price. With *a salt for each link*, a node cannot see that two peers announce the same thing.

## What failed

The rule alone still took over 10 s on an idle link, which was probed every 4 s. Retrying after 0.4 s made another test miss its limit of 22 s, so the node asked for a probe instead.
And the table of requests left out the top bits of the slice, so that a body stamped 8.7 years ahead passed for the one requested.

## In the second design

A pull names transactions under a new salt, and never defers to a short ID. It waits for what others owe in its slice, but for 3 s in all. The tests have a second attacker, whose checksums hide the collision.
`tidewire-lab testnet scenarios/twins.toml --seed 1`, which gave the 21 s and the 7 s, gave 5.38 s for the slowest of 63 payments at `47a7e20`, and 6.05 s of 65 at `f1d6aa0`. All were single runs on an overloaded machine.
