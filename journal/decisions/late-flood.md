# A flood that is late

**Status:** partly superseded. The repair now keeps behind [the mark](the-mark.md).

- **The problem.** A surge collapsed if processors were short for a few seconds, and stayed collapsed. Sixteen nodes on five cores carried 55,000 tx/s at 4.4 µs each. Offered 75,000, they carried about 8,000, at 20 to 25 µs. And the surge's outage cost 16 to 21 B of overhead, where the limit is 8.
- **The choice.** The flood is the cheapest way to move a transaction, so a late one is left to finish. The repair keeps behind the stamps that it is still bringing. A heavy flood's announcements wait 5 s in place of 2.5. A node that is short of time keeps its upstream peers. The room for orphans grows with the rate.
- **The number.** The surge through its outage takes 1.8 to 2.4 s at p99, with 5.1 to 5.8 B, and keeps every promise in three runs of three. Simulated on 300 nodes, it takes 3.0 s.
- **The miss.** After a shortage, a payment still costs 7.5 to 9.3 µs where it normally costs about 5, and 2 to 3% are never accepted ([T160](../bugs/open/T160-surge-short-of-processor-time.md)).

## What fed the collapse

From call graphs of the sixteen nodes, and a line of each node's state every half second:

1. **Comparisons.** A slice leaves the flood 2 s after its stamp. Once the flood took longer, every probe had hundreds of thousands in flight to explain. `parity::explains` went from nothing to a third of the relay's thread, and all comparing and pulling to half.
2. **Holes.** Nodes dropped announcements after 2.5 s, and gave up the flood altogether after 1.5 s. They then dismissed their downstream peers. Pulls had to fill the holes, slice by slice.
3. **Changes of peer.** Every node lagged, so every node tried other upstream peers. Each trial brings 2 s of announcements again, over a cold link.
4. **Limits that shrank.** They went by the rate that was delivered, which had fallen.

The bytes had another cause. A node that came back had room for 40,000 orphans, and its backlog had over 100,000 in chains. It dropped and fetched each about five times.

## The figures

The surge ran alone on a VM of 32 AMD cores, with thin LTO. [`c1710f9c` never delivers it](heavy-flood.md#the-figures), and was not run again.

    tidewire-lab testnet scenarios/surge-outage.toml --seed N --data-dir /dev/shm --set 'drain="32s"'

| Seeds 1 to 3 | p99 from the first submission, s | Overhead, B | Orphans dropped | Stolen by the host |
|---|---|---|---|---|
| `0fd45181`, with 10 s to drain | Never, never, 2.38 | 14.1, 16.9, 12.6, before the heal had ended | Up to 482,000 | About half, over the whole benchmark |
| As `d41c4bc9`, with 25 s | 1.57, **6.34**, 2.66 | 10.6, 7.3, 13.4 | 428,000, 440, 516,000 | 20, **338** and 21 core-seconds |
| As `76999305` | 1.75, 2.19, 2.39 | 5.1, 5.8, 5.8 | None | 0, 1 and 21 |

The hosts differed too much for these rows to show a gain in time. In the second row, nodes came back after the load had ended, so no flood gave them room. In the third, a fast stream does that too.

The shortage itself was staged on five cores, with dev builds in turn. `surge.toml` ran for 20 s at 42,000 tx/s, and a spinning process of high priority ran on each core for 5 s of that.

| Seeds 1 and 2 | p99 from the OK, s | Never accepted | CPU at listeners, µs | Overhead, B | Complete after 25 s |
|---|---|---|---|---|---|
| Before | 11.9, 11.3 | 73,000, 112,000 | 16.1, 16.6 | 15.4, 16.8 | No |
| `857f01b2` | 6.1, 4.8 | 20,000, 18,000 | 9.3, 7.5 | 7.7, 7.6 | Yes |

The second row also has that day's changes to admission and the store. With little but the first form of these rules, 51,000 were never accepted within 8 s, against 295,000.

`fleet-surge.toml` was simulated once on 300 nodes of 1.5 cores, with 13 s of load and the outage at 7 s. It took 3.04 s, with 5.6 B and no `busy`. The 8 s to drain were too few for the nodes that came back.

## Each rule by itself

Ten simulated nodes carry 30,000 tx/s, and can read only half of that for 6 s. This is `a_heavy_flood_that_is_seconds_late_leaves_nothing_to_the_repair`, on seeds 1 and 2.

| | Overhead, B | Brought by the repair | Times behind |
|---|---|---|---|
| Before | 20.8, 22.4 | 382,000, 312,000 | 6, 7 |
| All rules | 9.4, 9.3 | 57, 304 | None |
| The repair does not keep behind | 10.9, 14.3 | 6,000, 63,000 | 0, 1 |
| Announcements wait no longer | 13.7, 21.0 | 13,000, 5,000 | 3, 6 |
| Strained nodes still try other peers | 9.7, 10.2 | 53, 523 | None |

The simulator charges nothing for bookkeeping, so it understates the first rule. There these rules brought more `busy`: 71,000 and 20,000 answers, against 29,000 and 13,000.
In `surge-outage.toml`, simulated with ample processors, the room for orphans took 28.7 and 38.6 B to 6.2 and 6.3.

## What it costs

- A miss is repaired up to 10 s later while the flood is late. That also holds while clients retry in bulk with old stamps. One simulated overload, under a flood that was not yet heavy, took 17 s to heal in place of 5.
- Orphans can take 256 MiB in place of 32.

## What lost

| Tried | Commit | Outcome |
|---|---|---|
| Room for orphans by the traffic just before their gap | `75b3a428` | No gain beside the stream's rate, in four simulations |
| A strained node's repair keeps behind a flood of 20 tx/s, in place of 1,000 | `75b3a428` | More was accepted in three collapses at 32 links. But one was later, and an overload that had passed took 16 s |
| More time for every flood, or for any whose link is opening | `76999305` | A node that could not read the load never noticed, and two stories failed. With this and the row above, tricklers took 24 s |

I had hoped that more time would make the rules for cold links needless. Each was left out of the simulated outage, at 30,000 tx/s on a quarter of a core. All were kept.

| p99, s | Seed 2 | 4 | 7 | 9 | 11 |
|---|---|---|---|---|---|
| All | 3.74 | 3.39 | 3.56 | 2.19 | 1.91 |
| A link that is opening counts as lagging | 7.35 | 3.39 | 6.50 | 2.19 | 1.91 |
| No second upstream peer is tried after a short pause | 3.80 | 3.64 | 3.80 | 2.19 | 1.98 |
| A new upstream peer inherits no window | 3.84 | 3.20 | 3.56 | 2.20 | 1.93 |

The inherited window gains nothing at that rate. It is meant for higher ones, where it was not left out.
