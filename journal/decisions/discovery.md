# Passing addresses on without letting an attacker choose a node's peers

**Status:** current.

- **The problem.** A node that knows three seeds must learn of enough listeners for 32 links. An attacker must get little more than its share of them, and it must cost next to no bytes.
- **The choice.** Addresses travel only in the handshake. A node asks only its outbound peers for them, and counts netgroups and not addresses.
- **The number.** An attacker with 30% of the listeners gets 47% of a node's links, where the first version gave it 68%.

[docs/discovery.md](../../docs/discovery.md) has the rules and the final figures, and [another entry](referrals.md) tells how the last free slots are found.

## Addresses only in the handshake

Three seeds have 360 slots, so a *full* listener has to point the way. It used to hang up before it had read anything. Now
the dialler sends its Hello first, and the listener answers with addresses, its own Hello, or both. That costs no round trip, and
cured something else: a second address of one peer used to make the listener drop the good link as stale.

A request on open links, and gossip that pushes new addresses onward, were only reasoned about. The first needs its own
pacing and a second way to ask, since a node that is refused has no link. The second costs bytes on every link, and lets
an attacker choose when he is heard. So later questions go over a new, short connection, and there is one mechanism.

Also only reasoned about: buckets under a keyed hash, as in Bitcoin Core, and keeping the addresses of lowest keyed rank,
as in Brahms. A sorted list with a quota for each source is easier to see through than the first, and the second is
crowded out by invented addresses. A book that can hold nearly every listener gets their benefit anyway: repeating an
address gains nothing.

## The attacker's share snowballed

At first each feeler connection did two jobs: it tested an entry, and asked it for more. It seemed safer to ask many strangers than a
few peers. It is the reverse. A hostile entry names hostile entries, which are dialled and asked in turn.

`cargo run --release -p tidewire-protocol --example eclipse`: his share of 32 links drawn from a day-old book, and the
eclipses in 1,000 draws, when each of his addresses has its own netgroup.

| His share of the listeners | 10% | 30% | 50% | 70% |
|---|---|---|---|---|
| Asking whoever is tested (`7e498d5`) | 18% | 68% | 97%, 370 | 99.7%, 918 |
| Asking only outbound peers, whose quota grows with the book (`dd9d3de`) | 15% | 47% | 69%, 0 | 89%, 27 |

That is still more than his share *f*. Hostile peers name only their own and honest ones name a fair sample, which tends
to 2*f* - *f*². I expect it to fall back towards *f* as the book comes to hold every listener, but have not run that long.

The same program found that I had counted addresses in two places where I should have counted netgroups: in choosing what to
test, and in deciding that the book had enough. With 90% of the addresses in 16 netgroups, he got 71% of a new node's 8 links
and 21% of an old one's. Counting netgroups made that 53% and 0.9%.

With a hostile seed as well, one trial never filled its links at all. The node stuck at 17, the seed and one in each hostile netgroup. It asked only
them, and no longer asked the honest seeds, which were full. Now one dial in eight to a listener that keeps refusing asks again.

## A lost peer may only take its own slot back

A peer that came back used to displace the most junior link. So an attacker could hang up, let his replacement be drawn, come back only if that was honest, and otherwise keep his right to return for the next honest link that was replaced. Slots now have
numbers. I found this by thinking and did not measure it; `stories/discovery.rs` has the case.

## How fast a network forms

`tidewire-lab sim scenarios/sim-discovery.toml --seed 1` starts 10,000 nodes within one second. All know the same three seeds,
30% listen, and there are 9 slots for every 8 links. It passes only if no link is missing at the end.

| `--set network.nodes=` | Links held | All 32 at p50 | p90 | p99 | At the most |
|---|---|---|---|---|---|
| 2000 | All 64,000 | 4 s | 7.5 s | 12.3 s | 17.3 s |
| 4000 | All 128,000 | 4.3 s | 8 s | 12.5 s | 18.5 s |
| 10000 | All 320,000 | 4.5 s | 8.3 s | 12.8 s | 22.5 s |

The listeners are not evenly loaded: half had all 120 slots taken, a tenth had 65 or fewer, and the least had 8.
The first two rows were at 2 tx/s, and the last is at the file's 20 (`cb70f8b`). Before there were referrals, nine links of the 320,000 were still missing after 109 s.

`tidewire-lab testnet scenarios/one-seed.toml` does the same with 24 real processes and one seed.

## The chance of an eclipse

`cargo run --release -p tidewire-protocol --example eclipse` puts one real node among 18,000 scripted listeners. Hostile
ones answer first, name only their own kind, and dial in to introduce themselves. Honest ones, and the three seeds, name a
fair sample, which assumes that their own books are not skewed. The formula is *f*^*links*, for a share *f* of the addresses.

Each row counts the eclipses in 1,000 starts: of a new node, and from the book of one that has run for a day, without its
anchors. That is a single book, so its share varies by several points from run to run. Chances too small to count are at
most about the attacker's share of the links to the power of their number.

| Attacker's addresses | In netgroups | Links | Formula | New: links that are hostile | Eclipsed | A day old: the same | Eclipsed |
|---|---|---|---|---|---|---|---|
| 10% | 1800 | 8 | 1.0e-8 | 9.8% | 0 | 10.2% | 0 |
| 10% | 1800 | 32 | 1.0e-32 | 10.1% | 0 | 12.9% | 0 |
| 30% | 5400 | 8 | 6.6e-5 | 29.2% | 0 | 35.3% | 0 |
| 30% | 5400 | 32 | 1.9e-17 | 29.8% | 0 | 41.8% | 0 |
| 50% | 9000 | 32 | 2.3e-10 | 49.9% | 0 | 65.1% | 0 |
| 70% | 12600 | 8 | 5.8e-2 | 69.8% | 55 | 86.5% | 313 |
| 70% | 12600 | 32 | 1.1e-5 | 70.0% | 0 | 84.3% | 3 |
| 90% | 16200 | 8 | 4.3e-1 | 89.9% | 432 | 98.1% | 860 |
| 90% | 16200 | 32 | 3.4e-2 | 89.8% | 29 | 97.4% | 441 |
| 10% | 16 | 8 | 1.0e-8 | 7.3% | 0 | 0.2% | 0 |
| 10% | 16 | 32 | 1.0e-32 | 7.7% | 0 | 0.3% | 0 |
| 30% | 16 | 8 | 6.6e-5 | 14.0% | 0 | 0.2% | 0 |
| 30% | 16 | 32 | 1.9e-17 | 16.2% | 0 | 0.3% | 0 |
| 50% | 16 | 8 | 3.9e-3 | 19.6% | 0 | 0.5% | 0 |
| 50% | 16 | 32 | 2.3e-10 | 21.3% | 0 | 0.4% | 0 |
| 50% | 9000 | 8 | 3.9e-3 | 49.4% | 6 | 60.5% | 16 |
| 70% | 16 | 8 | 5.8e-2 | 27.4% | 0 | 0.7% | 0 |
| 70% | 16 | 32 | 1.1e-5 | 27.8% | 0 | 0.8% | 0 |
| 90% | 16 | 8 | 4.3e-1 | 52.2% | 1 | 2.9% | 0 |
| 90% | 16 | 32 | 3.4e-2 | 47.6% | 0 | 2.9% | 0 |

The columns for a new node have been [measured again](../bugs/closed/N6-partition-within-netgroups.md) since the exception for too few netgroups came in. No share moved by more than 1.1 points.

From 16 netgroups an attacker can never have 32 links. From as many netgroups as addresses it gets its share of a new node's links, and
up to half as much again of an older one's, since its hostile peers have named only each other.

Seeds matter more than any of this. If one of the three is hostile and half the honest listeners are full (`-- 300 0.5 1`),
10% of the addresses in many netgroups get 55 to 57% of a new node's links, and eclipse it 2 times in 300 at 8 links, and never
at 32. With honest seeds (`-- 300 0.5 0`) they get 18 to 19%, which is their share of the listeners that have room.
