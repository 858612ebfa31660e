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
