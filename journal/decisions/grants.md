# Grants, vouchers and voids

- **The problem.** Adding a sponsor changes the rule's name, and so makes two networks that both say they are ready. One leaked key fills every pool in seconds, cannot be revoked, and shuts out honest payments for two hours. Both were found by using the product as an owner would.
- **The choice.** The handshake names only the owner. Each payment carries its sponsor's grant and a voucher for part of that budget. A voucher used twice, or the owner's word, makes the grant void. Nodes pass on that evidence, and evict nothing.
- **The number.** In a trial on six real nodes, a thief's 100,000 tries left no spam in any pool, and a void reached all nodes within 18 ms.
- **The state.** [`crates/grants`](../../crates/grants/README.md) has the formats, the rule, the watch, the set of voids and the sponsor's book. [Voids in a running node](voids.md) and [the sponsor](sponsor.md) tell how they are used.

## The trial

All figures in this section are the trial's: a prototype with 18 lines in the protocol and 287 in the node, six nodes with 64 MiB pools on three cores of a busy machine. Other sponsors' payments were never refused.

| Trial | Spam kept per node | Equal digests, after the load |
|---|---|---|
| Add and revoke, 3 runs | 0 | At once |
| Thief's stock node, 97,000 and 101,000 tries | 0 | At once |
| Different spam at every API, 2 runs | 0 to 1,000 | At once |
| Overlap across a partition, 2 runs | One budget, plus up to 154 | 1.7 and 2.0 s after the heal |
| Thief within budget, then revoked, 2 runs | Up to 94,000: the budget | 7.0 and 6.6 s; some node unready for 24 and 22 s |
| Thief's altered node, 4 runs | 0 to 64 | **Refused** throughout 35 to 45 s |

- An altered node that stayed cost each node 4.5 MB/s, and 36 kB/s once void payments closed its link.
- Up to 10 of the victim's accepted payments missed some nodes. Revoking from a later stamp lost none.
- New nodes agreed in 2.2 to 4.6 s, and killed ones within 1 s, even without saved evidence.
- Watching vouchers cost 0.5 to 0.7 µs a payment.
- A void paused the relay to hash its period again: 0.5 s for 4.2 million transactions, and 2.9 s for 21 million.
- A first version caught up anew after a void. That cost 1.2 s of readiness for nothing, and was removed.

| Option that lost | Why |
|---|---|
| Counting alone | A node under the budget never learns why its peer stopped. The proof would be the whole budget |
| Grants sent separately, or as parents | Verdicts that wait. Expired parents are never checked |
| Revoking from a stamp, or not renewing | A thief back-dates |
| Keeping IDs, or a closing list | Still unbounded, or still excludes |
| Lowest hash wins | Evicts |
| Accounts in stamps, or a pool each | Only 64 sponsors, or broken parents |
| The owner countersigns everything | No protocol change, but one online key for all payments |

## What a review of the trial changed

These were found by reading the prototype, and each has a test in the crate.

| In the trial | Harm | Now |
|---|---|---|
| No signature named the network | With one owner's key on a trial network and a real one, **anyone could copy a payment across and void a sound grant** | Every message covers the owner's key and the network's name |
| Any sponsor's key could be granted | ZIP 215 lets anyone sign for a key of small order, such as a placeholder of zeros, and so void its grant | Such a key is neither owner nor sponsor |
| Evidence was two whole payments | Up to 128 kB each, kept for a grant's life and sent after every Hello, and the thief chose the size | The sponsor signs the draft's hash. Evidence is 441 B, and has no payment's terms |
| An overlap voided the first payment's grant | Under two grants of one account the order chose the void, and the key of a short grant could void all of a long one | The time that both share. The order is fixed |
| Account 0 could be revoked | That would void later revocations | Refused |
| Voids were a list without a limit, searched for every ID | Its content depended on the order of arrival | A bounded map of the outermost voids, with one search in a tree |
| The watch kept each entry of 512 slices | 8 million entries at 250,000 a second | Runs of units, with a limit: 16,000 shuffled payments of 8 accounts end as 8 runs |

**The voucher stays in bytes 16 to 19 of the hash.** A child names its parent by ID alone, and must know that the parent is void without having it. A longer ID would change every index and message.
The protocol's keys, half IDs and proofs use bytes 0 to 15, the store's index 0 to 7, and samples and landmarks 28 to 31. Summaries hash all 32. That leaves 224 bits, so a collision costs 2^112, beside 2^64 for the protocol's keys.
The price is that every client which computes an ID must splice four bytes, and that version 1 must be refused where there is an owner, since its hash would read as a random voucher.

**The u16 fields stay.** 65,535 units are 2,184 payments of 480 B in a slice, or 34,000 a second. So 250,000 a second take 8 accounts, which one book can serve, of 65,535.
Wider fields would take more of the hash and break the 80 B, and larger units would round away more of each budget. Sums are in u32, so an offset near the top cannot wrap.
The small end is the real limit: the least useful grant is one payment in every slice, 7.5 kB/s or 54 MB of a two-hour pool. Grants suit hundreds of sponsors, and not one for each wallet.

**Malleability.** The sponsor's signature covers every other byte, so a payer's or the owner's second signature needs a new endorsement. Its own scalar must be reduced, and its point is hashed as encoded.
The tests change, cut and add at every byte, add each point of small order, add the group's order, and flip each bit of an endorsement to pair it with itself.
A payer's key of small order is allowed, as in `crates/payments`: it makes no second transaction, and whether it owns anything is the ledger's business.

## The book

The trial had only a rule on paper: endorse at most 2 s ahead, sync that bound, and restart beyond it. That does nothing about a sponsor that runs twice.

| Option | Verdict |
|---|---|
| A key file, and a book beside it | A lost book, or a second one, looks like a first start. So the key is made inside the book |
| A lock alone | It misses a copy, and a backup renamed over a running sponsor's file. So the book names its machine, path and inode |
| A command to adopt a copy | It would be used just when nobody knows whether the original is dead. A new key and grant are as quick, and safe |
| Random offsets or slices for each run | Two runs collide a little later, and one collision is enough |
| A lease from a shared server | It would also cover clones, but each sponsor would need that server. `Disk` is the place for it |
| Asking a node for the account's newest payment | It misses payments still in wallets, so it narrows the cases and closes none. It is [a second guard](sponsor.md) |

The seeded test has 2,000 histories of 30 runs each, with kills at every write and sync, torn copies, rot, steps of the clock and restores.

**A wrong guess:** that a new run could keep its floor in memory. A restored book was opened with a right clock, endorsed nothing, and was restarted after the clock had stepped back. It then used old vouchers.
Now opening saves the floor. The price is that a start with a clock hours ahead makes the book refuse for those hours, so the service must compare its clock with a node's before it opens the book.
The test's first form also [demanded the impossible](../changed-tests.md#with-the-voucher-book).

Eleven faults were then put in on purpose, and the tests caught each: no saved floor, no saved bound, no clock at opening, one sync for both copies, the newest copy written first,
no sync at opening, no floor for forgotten offsets, the bound off by one, an unsigned voucher, the watch off by one, and an inner void kept.

## Not worth building now

Priorities by account, changing `ttl` while running, and rotating the owner's key.
