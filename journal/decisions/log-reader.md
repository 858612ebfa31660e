# The log reader

**Current.** A [replay](replay.md) needs a peer's IDs in the order of admission, and a sealed segment's index has them by slice and hash. **Another thread reads and sorts that index, one segment
ahead of the follower, and a visit that comes too early is told to ask again.** That takes 0.06 µs for each transaction, or 9 ms for a segment, which the replay's trial spent on the relay's thread.
Landmarks are saved with each segment, in 13 kB. [The store's page](../../docs/store.md#listing-the-log) has the rules.

All figures are from four cores of a virtual machine that was fully loaded by other work, with up to a quarter of its time stolen. Processor times repeat within a tenth. Rates do not repeat at all.

## The problem

The trial showed that following a log halves a heal, and listed what its reader left unsafe:

- It read and sorted 7 MB of index on the relay's thread, whenever a peer named another segment, and kept any number of those.
- It found the landmarks by listing the whole pool at each start. For 50 million that is 2.5 GB of index.
- It took a failed read or a damaged block for an empty one, so a list could skip transactions without a word.
- It kept a segment's rows after a rewrite had dropped some.

## The order of a sealed segment

Only the chosen option was built.

| Option | Cost | Verdict |
|---|---|---|
| Read the records, and hash each for its ID | 420 B read and 0.35 µs for each name, wanted or not | Six times the work |
| Store a second index, by position | 4 B more for each, and a new format | 0.2.1 could not open the folder |
| Keep only the order in memory, and read rows as needed | An eighth of the memory | The relay's thread would read, at places that a stranger chooses |
| An output that asks the driver for a list, as for bodies | Every caller becomes asynchronous | Recent segments need no wait, and a heal mostly lists those |
| **Sort the index on another thread, and answer `Unread` meanwhile** | 10 MB for each of eight segments. A lane's first list waits for a tick | Chosen |

An open segment keeps its order beside its rows, in 8 B each. Sorting those at each visit would cost milliseconds at the end of the log, where followers poll.

The reader does not put parents first after damage, as streams do. That order has no position to resume from, since a million returned parents may stand before one child.
A follower has to cope with a liar's missing parents anyway. What it costs is that a damaged supplier may be left for the ordinary pulls.

## Where the landmarks go

| Option | Verdict |
|---|---|
| In the segment's directory | A new format |
| In a file of their own | 0.2.1 would report it as foreign, and never delete it |
| Define them as the lowest hashes, which the index has first | Still one block for each slice, or a seventh of the index |
| **At the end of the segment's `.count`** | Chosen. `verify` of 0.2.1 finds such a pool of 10 million sound, and its node serves it |

The price is that 0.2.1 cannot read the slices in such a `.count`. After a downgrade, a full node that also loses that segment keeps no room for it.

One ID in 512 is a landmark, so 512 tries make one. A pool of nothing else would take 48 B of memory for each transaction. A segment therefore keeps at most four times what chance gives.
That fits in the part of a byte that each row was already charged for, so no limit of size changed.

In the simulator, a log for each of 60,000 nodes would double the pools' memory. So a pool builds its order when it is first followed, from that position on, and drops it 3 s later.

## The trial's savings, one at a time

An empty node copied from one peer for 10 s, twice with each change. Of the pool's stamps, 0.5% are up to two minutes late. Times are µs for each transaction.

| Change | Follower's relay thread | Supplier, in all | Verdict |
|---|---|---|---|
| None | 1.90; 2.36 | 1.70; 2.01 | |
| The supplier checks only the checksum | 1.93; 1.94 | **1.27; 1.34** | Left out. Damage that passes a checksum would be served, against a promise, and the follower would take an honest peer for a liar |
| The follower does not look up what it asked for | 1.79; 1.97 | 1.60; 1.77 | Left out. It gains nothing that shows, and could store a duplicate |
| A million rows stay in memory | 1.99; 2.02 | 1.76; 1.83 | Left out. It gains nothing, for 100 MB |
| The replay remembers eight times as many names | 1.92; 1.93 | 1.70; 1.78 | Left out |
| A peer's probes get no slice hashed again during a heavy replay | **1.64; 1.75** | 1.67; 1.74 | Not taken yet. Half of the gain moves to the compactor |

Bodies were already read in sequence, 256 kB at a time. Admitting by the batch is part of the replay, and was not measured alone.

## The roofline of a copy

| Thread | µs | Of which |
|---|---|---|
| Supplier's link | 0.8 to 1.05 | Hashing 0.35, and reading, copying and encrypting the rest |
| Supplier's relay | 0.5 | Listing 0.1, and naming, encoding and queueing the rest |
| Follower's link | 0.9 | Hashing, decrypting and receiving |
| **Follower's relay** | **1.5 to 1.9** | Digests for comparisons up to 30%, copying bodies 8 to 15%, the index 13%, the replay's names 13% |
| Follower's writer | 0.4 to 0.5 | Mostly the kernel's fresh pages |

These run side by side, so the slowest sets the rate: 650,000 a second at best on these cores. One link could carry a million. **The aim of 1.5 million was missed.**
`tidewire-lab scale copy --peers 1` gave 469,000 a second for 10 million, where 0.2.1 gave 418,000 for 5 million. That is 80% of a line of 1.9 Gbit/s.

With the replay as it landed, and more load on the machine, 31 million came at 267,000 a second, in 172 MB and with the right digests. Meanwhile a payment showed on the supplier within 17 ms at p99, and 59 ms at worst.
A pool of 50 million was not run. **The follower held the whole last half minute only at the end of the copy,** where 0.2.1 did after 1.4 s. The likely cause is that some of those payments descend from older ones. It was not traced.

## A starved heal

In a trace of 16 starved nodes, windows shrank to 12 to 60 kB and most lanes were refused, as [the replay's page](replay.md#what-is-built-measured) says. Two cures were tried, for a node that is short of processor time.
Neither showed a gain, so neither was taken.

| Heal, s | As it is | A window of at least 0.7 s of traffic | Queues do not count as a short uplink | Both |
|---|---|---|---|---|
| Simulated, 32 nodes with 0.115 of a core, two seeds | 34.9; 33.6 | 35.3; 35.3 | 33.0; 33.4 | 35.0; 33.2 |
| 12 real nodes, which were seldom short of time | 9.5 | | | 9.0 |

## Wrong guesses

- **"The look-ups and the sealed index make a replay dear."** Neither shows in a copy. In a heal of 16 nodes, replayed bodies took 4.5% of the relay's thread, and the flood most of the rest.
- **"Reloading forgotten names costs 13%."** The profile said so, and remembering them all changed nothing.
- **"An index that is in use should stay in memory."** A stranger who polled eight segments would have shut every other follower out of the sealed ones. They now take turns.
- **"The store's seeded faults fail because of the reader."** They failed without it too, for [W430](../bugs/closed/W430-closed-gap-lost-with-the-power.md).
