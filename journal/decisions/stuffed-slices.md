# A slice stuffed with a million

**Status:** current.

- **The problem.** A client chooses its stamp, so anyone can put a million tiny transactions into one slice. Each one more then had every node read and hash the
  whole slice again, at no cost to the attacker.
- **The choice.** Above 8,192 transactions ([at first 4,096](cold-caches.md#another-tenth)) a slice's digest is a lattice hash (LtHash), to which a transaction can be added without reading the others. The flood uses wider short IDs in such a slice, and
  the repair reconciles it by many small sketches, built in one pass.
- **The number.** With a million in the slice and twelve more each second, beside the usual 7,000 tx/s, a node took 44% of a core and 258 MB. Now it takes 9 to 12% and 68 to 80 MB, or 73 to 86 MB with three million. Without the attack it
  takes 12% and 47 to 50 MB. On cores so crowded that clients were turned away, three million took 117 MB.

## The digest

It must be cheap to update, and must stay sound against someone who makes as many transactions as he likes. Only the last row was built.

| | |
|---|---|
| A sum or an XOR of the hashes | Linear algebra, or Wagner's algorithm, finds two sets that agree |
| A product modulo a prime (MuHash), or a sum of curve points | Sound, and small to keep. But it is big-number arithmetic for every transaction |
| A Merkle trie by prefix of hash | Sound, and would let the repair descend into a slice. But each update reads one bucket from every segment that holds part of the slice |
| LtHash for every slice | 2 kB for each of 112,000 slices is 230 MB |
| **SHA-256 in order up to 4,096, and LtHash above** | Ordinary slices cost what they did. A larger one keeps 2 kB, and an update reads nothing |

Each hash is stretched by ChaCha20, as Bitcoin Core does for MuHash, to 1,024 lanes of 16 bits. The store begins the sum when a slice crosses the limit. It is not saved, so after a
restart the first addition reads the slice once. In `store/tests/store/stuffed.rs`, a hundred additions took 800 reads, and now take none.

## The digest was not the only cost

This section is about the first design, whose code is at `d40050c`.
`tidewire-lab testnet scenarios/rehashing.toml --seed 1`, one run each of a development build, on a machine that was overloaded in every run. CPU is that of the 30 s after the stuffing, and memory is the peak of the worst node.
The attacker and the pace of its stuffing changed along the way, so only the rows in one group can be compared.

| | CPU, % of a core | MB | `busy` |
|---|---|---|---|
| *Four nodes, stuffed in 100 s.* No attack | 12.3 | 43 | 0 |
| The new digest, and entries read a segment at a time | 25.4 | 120 | 31% |
| And full IDs in the flood, and pauses between reconciliations | 17.4 | 103 | 14% |
| *Six nodes, stuffed in 75 s.* No attack | 12.8 | 42 | 0 |
| Before | 43.8 | 258 | 8.5% |
| All the above, and a locator | 14.4 | 98 | 0 |
| And a sixteenth of a segment at a time | 17.0 | 91 | 0 |
| And the old sets and locator freed first. Only 650,000 got in | 14.3 | 91 | 0.02% |
| *Three million, in 200 s*, without that last step | 22.8 | 165 | 0.44% |

- **The new digest alone gained nothing**: 39% and 209 MB in its first run, against 33% and 126. Reconciliation took its place. Among a million transactions most 20-bit IDs are taken, so the flood missed many of
  the additions, and each miss had both ends read the slice into memory several times. Now what joins a slice of over 65,536 floods by full ID, the pool hands entries over one by one, and each
  reconciliation of such a slice is followed by a pause.
- **The `busy` came from the stuffing itself.** The store gave [no locator](store-time-bomb.md) to so large a slice, so each new transaction was looked for in every segment: 220,000 reads for 20,000 in the test.
  Now one such slice at a time has one.

## The same attack on the second design

The same command and seed, one run each of a development build, again on an overloaded machine. For no attack add `--set hostile.share=0`, and for three million
`--set hostile.stuffed=3000000 --set 'warm_up="400s"'`.

| | CPU, % of a core | MB | `busy` |
|---|---|---|---|
| No attack (`f1d6aa0`) | 15.3 | 46 | 0 |
| As first written (`47a7e20`) | 28.0 | 183 | 0.16% |
| Entries streamed, and wide tags | 19.9 | 93 | 0 |
| And sketches of many parts | 15.6 | 103 | 0 |
| And the flood goes on during a pull | 13.1 | 102 | 0.05% |
| **And such a pull goes alone (`f1d6aa0`)** | **16.9** | **94** | **0** |
| *Three million*, up to the sketches of many parts | 17.4 | 128 | 0.03% |
| ***Three million* (`f1d6aa0`)** | **16.9** | **125** | **0** |

The last three steps differ by less than runs do. They are there for what the stories show, and for the repairs that I saw in the nodes' counters.

- **The flood missed thousands.** At 13,000 a second into one slice, an eighth of all 20-bit tags have been seen in the last 10 s, and a checksum finds only one false match.
  When the stuffing ended, two nodes were 12,000 apart. So the announcer uses 31 bits in a slice that has gained over 8,192. The format already allowed any width.
  In `the_flood_misses_nothing_of_a_slice_that_is_being_stuffed`, a node lacked 215 of 20,000, and now lacks none. The runs above had the limit at 4,096, which ten times the
  peak exceeds: that cost ten simulated nodes 7.1 B for each transaction, against 4.7.
- **The repair crawled.** A difference of over 64 needed a filter, which for a million is 128 pages, and each page had both ends collect the slice at 56 B a member. A node
  got through four pages in 12 s. Now nothing is collected, and a sketch can have 256 parts, each for a share of the elements. It takes no longer to build than one part does,
  and finds 8,192 differences in one read.
- **A trickle hid a real miss for as long as it lasted.** A stuffed slice is compared by count and digest, and a node that had since reached the peer's count took the
  difference for transactions in flight. No run showed this; `a_trickle_into_a_stuffed_slice_does_not_hide_a_miss` does. Looking every time would read the slice several times a second. A timer for
  each peer would cost more with more links, and attackers could use up one for the whole node. So each such claim is followed with odds of 32,768 to the slice's size, which needs no state.
  The price is that a miss among a million waits for some 30 comparisons.
- **A wiped node hardly caught up.** It chose the size of a page by the little that it held. The page then outgrew its filter, and what did not fit was sent again and again.
  I wiped one node after the stuffing, at 1,000 tx/s. It had about a quarter of the slice after a minute, was not ready when the run ended at 77 s, and took 38 s to get the ordinary backlog. Now a page that fills up
  is halved (`073fdc4`). The node had 97% after half a minute and all within 77 s, and the ordinary backlog took 25 s. Duplicates fell from 36 B for each transaction to 1.

## Where the memory was

I had put the 94 MB down to load and to the locator. `heaptrack` on one node showed 71 MB allocated at the peak, in a process that otherwise had 89 MB resident:

| | MB | |
|---|---|---|
| Ten seconds of announcements, and of what has been seen | 22 | Load, which stuffing trebles |
| The open segment's index, and the end of the log | 23 | As without the attack |
| The locator | 8.5 | 8 B for each member, and built anew from the whole slice as that grows |
| The keys of *other* slices | 7.4 | The stuffing's stamps are late, so probes turned to sums, which keep up to two minutes of keys at hand |

The same command and seed, one run each of a release build, on an overloaded machine:

| | Stuffed | CPU, % of a core | MB |
|---|---|---|---|
| No attack | | 11.5 | 44 |
| A Bloom filter for each segment's share in place of the locator, at 1.5 B a member; and blocks of over 2 MiB kept out of glibc's heap | 3 million | 15.5 | 103 |
| And an old slice that is being filled is no reason for sums | 3 million | 12.8 | 77 |
| | 1 million | 11.2 | 68 |
| **That, only if the slice is stuffed**, on later code | **1 million** | **9.2** | **90** |
| | **3 million**, stopped after 180 s | | **119** |
| The same beside the whole audit, with 1.2% `busy` | 1 million | 12.6 | 115 |
| | 3 million, stopped after 240 s | | 148 |

The first two changes were not measured apart. My first forms of the third used the tree whenever late stamps lay in fewer than three slices, or in fewer than three old ones. An overloaded network
in the stories then accepted 40,843 and 41,832 where it must take 42,000, so now only stuffed slices are left out of that choice.

The later runs are worse, and I have not shown why. In the two that ran side by side, all twelve nodes gained some 15 MB in the same six seconds, from 70 to 75 MB at the most, which points to a stall of the machine: that makes ordinary stamps late, and brings the sums back.
A stall did bring back two minutes of keys, so sums now reach only as far as the late stamps that are in flight. That gave 90 MB on the crowded machine. With announcements kept for 6 s in place of 10,
a quiet one gave **83 MB and 10.8% of a core, against 44 MB and 10.2% with no attack**, in one run each.

### Half of it was dead rows

I had counted the table of what has been seen as load, and had blamed stalls for the rest. A second `heaptrack`, read by caller, gave that table 36 of 73 MB, where ten seconds of IDs need 8.
A slice's table was swept only once seven rows in eight were dead, since an ordinary slice is forgotten whole within a second. A slice that is being stuffed never is, so its table grew to a million
rows, and was held twice while it doubled. A large table is now swept when a third is dead (`c855d9d`). One run each of a development build, seed 1:

| | Stuffed | CPU, % of a core | MB |
|---|---|---|---|
| Before, with the largest node under `heaptrack` | 1 million | 12.3 | 96 |
| No attack | | 11.6 | 47 |
| **After** | **1 million** | **12.1** | **68** |
| **After**, stopped 60 s after the stuffing had ended; five nodes without `heaptrack` | **3 million** | | **71 to 73** |
| After, beside simulations on the same five cores, with 16% `busy` | 3 million | 20.6 | 117 |
| No attack, beside that | | 11.0 | 50 |
| At `131600e`, whose heap is in huge pages and trimmed late. No attack took 8.2% and 47 MB | 1 million | 8.7 | 80 |
| The same, beside simulations. No attack took 15.2% and 49 MB | 3 million | 15.1 | 86 |

## What is left

- **A node that is overloaded as well** took 2.35 times the usual memory, in the run above. I did not profile that one. Clients that retry make stamps late, which brings the sums back, and with them up to 13 MB of keys.
- **Catching up.** A node that lacks most of the slice still takes it a page at a time, and reads all that it has for each. The last few tens of thousands come slowly, since so few for each page do not pay for the read. Three million were not tried.
- **Pulls by strangers.** Each link can ask for one read of the slice every 8 s. One ration for all would bound that, but would let attackers keep the slice from honest peers.
