# Changing keys, and the secrets of the hash tables

**Status:** current.

Both came from reading what our libraries promise. Neither was seen to fail.

## A link's keys

**The problem.** A link kept one AES-GCM key for as long as it lasted. rustls allows a key 256 GiB, which is 27 hours of the peak's traffic, and links last for weeks.

**The choice.** Each direction calls snow's `rekey` after every 16,384 frames, so a key seals at most 1 GiB. Both ends count, so nothing is sent for it.

| Option | Why not |
|---|---|
| A bit in the Hello | The transport would have to learn of a message that it only carries, and frames are already in flight by then. The handshake's payloads are authenticated, and `c1710f9c` ignores them. They cost one byte each way |
| A frame that says "new key" | More to get wrong, and a peer could have us change keys at every frame |
| Counting bytes | It would change keys less often on an idle link, which gains nothing. The nonce already counts frames |
| Closing old links | A link's age is what protects it from eviction |

snow keeps both directions in one value, and changing a key needs it mutable. So the two halves share a lock, which one task takes once for each read or write. I did not measure its cost.

**Tests.** A receiver that keeps its first key opens exactly 16,384 frames, in either direction. The other tests of frames, and the fuzzer, change keys every two or three frames.
The case `links_change_their_keys` follows two changes at a real node with OpenSSL, and a dialler that offers and does not follow loses its link. It fails on `c1710f9c`.

## The tables

**The problem.** Peers choose the keys of the flood's tables. Those were hashed by foldhash's `FixedState` with a secret seed, but that leaves its larger, shared seed public, and foldhash claims no protection for it.

**The choice.** `SeedableRandomState`, with the node's secret as before, and the process's random shared seed. That is the strongest that foldhash offers, and it calls that only minimal resistance.

A shared seed that came from the node's own seed would keep even the tables' order the same between runs. But foldhash wants it to live for ever, so each simulated restart would leak one. SipHash would be a real guarantee, on the hottest path that there is. I tried neither.

**What I nearly missed.** A lint forbids iterating over a table, so I took every output to be independent of the hasher. But `Seen::resolve` broke ties between colliding short IDs by the order of the table's probe. It now takes the oldest. All 801 stories passed with that change.
Two processes then gave the same report for one seed of `collisions.toml` on 20 nodes, with 96,188 collisions.
