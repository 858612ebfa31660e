# A ground twin kept a payment from a node

**The problem.** One inbound link could keep a chosen payment from a node for as long as it liked. It announced the payment's short ID first,
answered with a *twin* that it had ground to share that ID, and announced it again. The repair always stood back for a short ID that was on its way.
**The choice.** The repair waits for one request for each short ID, and never for a second. A child waits only for a request from before it was parked.
**The number.** On real processes the slowest chosen payment took 21 s, which was until the attacker hung up. Now it takes 7 s.
Never standing back at all is simpler, but costs 44 B of duplicates for each transaction in an overload, against 0.16.

## How I knew

A node hands its salt to every peer, so a twin of 20 bits costs a million hashes. `stories/censorship.rs` plays the attack against a node with one honest
peer and no other traffic. The payment had not come after 10 s. When it was the parent of 41 MB of children, the node fetched 158 MB of them in a minute.
Now the children come once.

The honest peer's offer does tell the two apart, by 12 bits under a fresh salt. So the node knew that it lacked the payment, and deferred all the same. The flaw
was not the narrow ID but that a claim could be renewed.

## What was tried

`tidewire-lab sim`, the mean of seeds 1 to 4, in bytes of duplicates for each transaction. These were switches in one build, which was not kept.

| | `overload.toml`, 24 nodes | `partition-uneven-capped.toml`, 24 nodes at 2,000 tx/s | 40 nodes with `--processor-wait 300ms` |
|---|---|---|---|
| Always stand back, as before | 0.12 | 0.00 | 12.8 |
| Never stand back | 44.0 | 0.27 | 33.8 |
| **Stand back for one request** | 0.16 | 0.00 | 13.7 |

With a quarter of the nodes short of processor time the three could not be told apart, and I nearly took the simplest on that evidence.

Only reasoned about:

- **A timer on the claim.** A slow honest download and a renewed one look alike to a timer. The request's serial number tells them apart, and needs no constant.
- **One record for all peers.** An attacker could fill it through its own trades. So each peer has its own, of 1,024 short IDs.
- **The same record for parents.** Nearly every early child has its parent on the way, which would fill the record in any heal. A child needs only to note the last serial number when it is parked.
- **Wider IDs, or a salt for each link.** The first only raises the price. With the second a node cannot see that two peers announce the same thing.

## What failed

With that rule alone, the story still took over 10 s at some moments. An idle link carries a probe every 4 s, and the payment needs two. I first had the node try the
trade again after 0.4 s, resting the peer meanwhile as after a refusal. That was fast enough, but a story about readiness among stragglers then missed its 22 s by one.
Now the node asks the peer for a probe, and only where they come less often than once a second.

The table of claims was keyed by 64 bits that left out the top of the slice, so a body stamped 8.7 years ahead passed for the one requested. It is now keyed by the whole short ID.

## The attacker

`tidewire-lab testnet scenarios/twins.toml --seed 1` gave the 21 s and the 7 s, in one run each, on a machine that was overloaded.

## In version 3

All the above is about version 2 of the protocol. In version 3 a pull names transactions under a new salt, and never defers to a short ID. It waits for what others owe in its slice, but
for 3 s in all, however often they renew their claims. The stories are the same, with a second attacker whose checksums hide the collision, and the children are fetched within the same limit.
The same command gave 6.05 s for the slowest of 65 chosen payments at `f1d6aa0`, and 5.38 s of 63 at `47a7e20`, both on an overloaded machine.
