# Why the first design was replaced

**Status:** current.

- **The problem.** The first design guessed whose fault a delay was, and penalised or replaced the late peer. But a node that is slow itself finds every peer late. So each such rule needed another to excuse the peers, and attackers could claim each excuse.
  In [the sweep](sweep.md), 89 of 244 runs failed, nearly all among long paths, thin lines, overload, a backlog that only one node held, and peers that turn hostile.
- **The choice.** Replace all that decides *whom to ask, and how much*. Judge nobody, and keep little outstanding with any one peer, so that a wrong choice is cheap. The store, the transport and the API stayed.
- **The number.** With long paths, p99 fell from 23 s to under 5, and under a mild overload from 44 s or more to 14 or less. **At first it passed hardly more of the sweep:** 160 of 240 runs, against 155 of 244.

The first design's last commit is `d40050c`, and the second's first is `794c62e`.

## What replaced it

One measurement took the place of the peer scores: **a peer may be asked for twice as many transactions as it has lately been the first to deliver**, and a small
floor. Whoever is slow, little waits on that link, so a wrong choice of peer is cheap and need not be explained.

| Concern | First design | Second | Entry |
|---|---|---|---|
| How much to ask of a peer | Fixed limits, and penalties | A window | [windows](windows.md) |
| Bodies | Always announced, then requested | Pushed on credit where no duplicate can result | below |
| A collision of short IDs | Left to the repair | Solved on the spot, by a checksum | below |
| Finding a miss | Reconciliation sessions, with state at both ends | Compare fingerprints, split the range, and pull; the responder keeps nothing | [the protocol](../../docs/protocol.md#reconciliation) |
| Being late | Several notions | One: the lag behind the promptest upstream peer | [saying-busy](saying-busy.md) |
| A thin uplink | Inferred from queues | Receipts from the first hop | [thin-uplinks](thin-uplinks.md) |

**Pushes.** [The first try](push.md) dropped them, since a node with two upstream peers got everything twice. A dial-only node now has
one upstream peer, so a push to it cannot be a duplicate, and needs no short ID and no request. Listeners have several
neighbours, and are announced to. At the peak, in the simulator, dial-only nodes pay 1.6 B and listeners 9.3 B.

**Collisions.** An announcement carries the XOR of its members' long IDs. If one short ID was matched with the wrong
transaction, the difference shows which, and that one is requested after all. So even a collision that an attacker has ground delays nothing.

**Sketches are salted, and made when they are needed.** The alternative was one unsalted 64-bit sketch for each slice, kept
up to date and shared by all links. But sketches are linear: anyone who can choose
transactions can make a set that sums to nothing, and hide a chosen payment behind it. We rejected it on that argument, and
[measured later](salts.md) that it would save next to nothing. The node caches 128 bits of each transaction's hash, and salts those.

**Nobody is asked for a parent.** The flood is bringing it, or the repair will, oldest first. That removed a message and its timers.

## The figures

Simulated, in the sweep's shrunk networks, on one to three seeds. They are p99 to the last node, or the time to heal.

| Scenario | First design | Second |
|---|---|---|
| Long paths for some nodes | 8 to 12 s | 2.1 to 3.2 s |
| Long paths for all, at 8 links | 23 s | 3.6 to 4.5 s |
| A mild overload | 44 to 70 s | 8 to 14 s |
| A sole holder of a backlog, to heal | 45 s, or never | 14 to 18 s |
| An even partition, to heal | 8.8 s | 4 to 6 s |
| Nearly all peers turn hostile, at 32 links | 21 s | 7 to 9 s |
| **A fivefold overload** (`overload.toml`) | **14 s** | **19 to 34 s** |

The protocol crate, without its tests, went from 11,400 lines and 313 constants to 10,300 and 225. That is far less than we hoped.

## What failed

- **"Do not race a late flood"** (`654d426`). When a slice differed and the flood was known to be late, the repair waited. It
  then pulled just as the flood arrived, and duplicates rose to 110 to 150 B for each transaction. What works is mutual exclusion:
  the flood and the repair keep out of the slices in which the other is owed something.
- **Hedging at once.** Pulling a slice from a second peer as soon as its timeout ran out cost 36 to 67 B of duplicates in a heal, since the
  slice was usually on its way. It is now pulled once that peer has nothing else to send.
- **Taking any backed-up link for congestion.** One slow reader then had a node refuse pulls to all the others.
- **Comparing only by the hash tree while catching up** (`98124a0`). Where late stamps are in flight, fingerprints are [sums of salted hashes](../../docs/protocol.md#fingerprints). What a catch-up passes on looks like late stamps, so every probe summed two minutes of transactions:
  a quarter of a healing node's processor time. Without sums, a 40 s partition of 16 real nodes cost 15.4 µs for each transaction in place of 17.0, in one run each.
  But misses among wrong clocks then healed too late, so it was taken out. Telling a catch-up's own late stamps from those of clients should give both.
- **Waiting 10 s to call a link dead.** With four links, a partition can leave one side in pieces until the dead links are replaced. `default.toml` took over 10 s to deliver
  within a side on at least 12 of 96 seeds. So a node that was left with fewer than four peers that answered gave up the others after 3 s, and none of 128 failed.
  It did not while it was catching up: giving up a slow peer that held what it lacked made it ready too soon. That rule is gone, and a node now [dials replacements first](partitions.md#dial-first-close-afterwards).
- **Taking a peer that answers a pull with nothing for a liar.** An outside audit had the only holder's disk fail for 10 s, and three
  wiped nodes became ready while they lacked 31,160 of 36,392. Such a peer is now compared with again.

## What it did not gain

What follows is of `37263ed`. Later entries fix [the overload](saying-busy.md), [the heal](catching-up.md) and [the siege](siege.md), and say [what each rule buys](ablations.md).

**Over the whole sweep it passes hardly more runs than the first design did**: 160 of the 240 that finished, against 155 of 244, on the same two seeds. The
failures have moved. The first design's were mostly in time, and some never healed. The second's are mostly in bytes, and in `busy`
that lingers:

- **Worse than before:** the bytes of a heal in capped, crowded and one-way partitions; the overhead with the flood switched off, among attackers,
  and with wrong clocks; and one wrong `ready` in four runs of `churn.toml`.
- **Better, and still failing:** overloads of processors and of five times the load, thin uplinks at 32 links, and a besieged node's own submissions.

**A heal is short of processor time.** On 60 real nodes that shared 32 cores, at the peak and with 8 links, the last node healed a 90 s partition in 32.6 s, with the
cores full. Twenty nodes healed one of 60 s in 13 s.

[The results](../../results/archive/0.1.0/README.md) have the sweep of the present code.

## Tests that ask less

Most stories were carried over with their limits. These were not, because the second design does not meet them:

| Story | Was | Is |
|---|---|---|
| The wait for a parent that the flood missed | 600 ms | 3 s, by the repair |
| An orphan whose parent never comes | Dropped after 3.4 s | After 3 min |
| A peer that is first to announce and slow to send | Soon asked for little | Asked for the floor of its window again and again, and delays those transactions by up to 3 s |
| A liar that reconnects | Keeps its penalties | Costs a pull in each round trip |
| A submission whose first peers fail | Announced again until taken | For 9 s, and then left to the repair |
| The bytes to repair scattered damage | 8,000 B | 8,635 B, probes included |
| Duplicates in a healthy network | None | One for each collision at most, and where a client sends to several nodes |
| A node that returns while what it missed is spreading | Waits at least 30 s | Waits until it agrees with its peer |
