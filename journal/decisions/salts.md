# Who chooses each salt

**Status:** current.

- **The problem.** Short IDs, fingerprints and sketches all cut a hash down to 20 or 32 bits. If an attacker can predict those, it can make transactions that hide a chosen payment.
- **The choice.** Three salts, each as short-lived as its job allows: one for each receiving node's announcements, one for each link's fingerprints, and a new one for each pull.
- **The number.** Without a salt, an attacker needs 87 ms to make 967 transactions that hide a chosen payment from a sketch of capacity 64. With a salt, a slice's sketch takes 2 to 10 µs to make, and is rarely needed.

The timings are medians on a busy Xeon, from

    git checkout ad3c13a && cargo run --release -p tidewire-protocol --example reconcilers -- salts

## The three salts

| For | Chosen by | Why not shorter-lived | Why not longer |
|---|---|---|---|
| Short IDs in the flood | The receiver, once, for all its peers | With one for each link, as in BIP 330, a node could not see that two peers announce the same thing, and would fetch it twice | With one for the network, a collision would strike every node at once |
| Fingerprints | Both ends of a link | Nothing is gained, since no third party knows it | A stranger could make two honest nodes' sums agree |
| Sketches and filters | The asker, for each pull | | A chance collision would hide the same transaction at every try |

**The first is no secret.** Any peer can grind a transaction to match a chosen short ID: 1.2 million tries and 0.18 s on one core. So a short ID only ever decides that a download is skipped *for now*,
and the repair, under other salts, decides the rest. [We once let the repair defer to it](censorship.md), and one peer could censor a payment.

**The function is one multiplication,** of two words of the SHA-256, each XORed with half of the salt. It takes 1.8 ns, where SipHash-2-4 takes 22, which is what makes a new salt for each pull affordable.
It is not a proven pseudorandom function. It leans on its inputs being SHA-256 outputs, and no cryptographer has reviewed it.

## The alternative: one unsalted sketch for each slice

It could be kept up to date as transactions arrive, shared by all links, and added up over any range. [The second design](second-design.md) rejected it on an argument, without building it. Both sides of that argument have now been measured.

### The forgery

A sketch is linear: each transaction adds a fixed vector of 32 × *capacity* bits. So among slightly more transactions than that, some subset adds up to any chosen payment's vector, and Gaussian elimination finds it.
One node is given half of that subset, and another has the payment and the rest. Their counts and their sketches are then equal.

| Capacity | Transactions made | Decoys used | Time | Equal unsalted | Equal under 1,000 fresh salts |
|---|---|---|---|---|---|
| 8 | 295 | 125 | 0.3 ms | Yes | 0 |
| 64 | 2,087 | 967 | 87 ms | Yes | 0 |

Elements of 64 bits would only double the number of decoys. This was shown on sets of real transactions, and not against a running node: the attacker must also keep the decoys and the payment out of the flood.
A cryptographic hash beside the sketch would reveal the forgery, but would then need a salted sketch to resolve it.

### The saving

| µs for a slice of 450, at a capacity of | 6 | 23 | 64 |
|---|---|---|---|
| **Salted, on demand:** for each sketch, at each end | 1.7 | 4.1 | 10.0 |
| Unsalted, kept up to date 64 transactions at a time: once | 1.4 | 4.5 | 11.8 |
| The same, one at a time, which our vector code does badly | 61 | 183 | 489 |

A kept sketch must have the largest capacity, so it costs 12 µs for every slice, and 29 MB for two hours. It pays only if a slice is sketched twice or more.
In [the simulated runs](failed-decodes.md#in-a-whole-network), a node built at most one sketch for a hundred slices at the peak, and three or four for each slice under churn.
So it would save nothing in the first case, and at most 0.06 µs for each transaction in the second, of the several that a node spends on it.

That leaves out reading a slice's hashes from the store, which a kept sketch would spare, and its use as a fingerprint. Neither was measured.
