# A slice stuffed with a million

**The problem.** A client chooses its stamp, so anyone can put a million tiny transactions into one slice. Each one more then had every node read and hash the
whole slice again, which nobody paid for.
**The choice.** Above 4,096 transactions a slice's digest is a lattice hash (LtHash), to which one can be added. Three other costs that grew with the slice had to go too.
**The number.** With twelve added a second at 7,000 tx/s, a node took 44% of a core and 258 MB. Now it takes 14 to 17% and 91 MB. Without the attack it takes 13% and 42 MB,
so the aim of at most twice the usual is met for CPU and narrowly missed for memory.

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

## I had thought that the digest was all of it

`tidewire-lab testnet scenarios/rehashing.toml --seed 1`, one run each of a development build, on a machine that was overloaded in every run. CPU is that of the 30 s after the stuffing, and memory is the peak of the worst node.
The attacker and the pace of its stuffing changed along the way, so only the rows in one group can be compared.

| | CPU, % of a core | MB | `busy` |
|---|---|---|---|
| *Four nodes, stuffed in 100 s.* No attack | 12.3 | 43 | 0 |
| The new digest, and entries read a segment at a time | 25.4 | 120 | 31% |
| And full IDs in the flood, and rests between trades | 17.4 | 103 | 14% |
| *Six nodes, stuffed in 75 s.* No attack | 12.8 | 42 | 0 |
| Before | 43.8 | 258 | 8.5% |
| All the above, and a locator | 14.4 | 98 | 0 |
| And a sixteenth of a segment at a time | 17.0 | 91 | 0 |
| And the old trade and locator let go first. Only 650,000 got in | 14.3 | 91 | 0.02% |
| *Three million, in 200 s*, without that last step | 22.8 | 165 | 0.44% |

- **The new digest alone gained nothing**: 39% and 209 MB in its first run, against 33% and 126. Trades took its place. Among a million transactions most 20-bit IDs are taken, so the flood missed many of
  the additions, and each miss had both ends read the slice into memory several times. Now what joins a slice of over 65,536 floods by full ID, the pool hands entries over one by one, and a trade
  of such a slice is followed by a rest.
- **The `busy` came from the stuffing itself.** The store gave [no locator](store-time-bomb.md) to so large a slice, so each new transaction was looked for in every segment: 220,000 reads for 20,000 in the test.
  Now one such slice at a time has one.

## What is left

A trade still goes through the whole slice, with 12 B for each transaction, and the locator takes 8 more. So memory still grows with the slice, and at three million the node stalls for long enough to turn a few clients
away. The cure is a repair that can split a slice by prefix of hash, or a sketch that is kept up like the digest.
