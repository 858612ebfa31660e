# Checking signatures in eight lanes

- **The problem.** A payment's two signatures cost 45 µs, twelve times all else that a node does for it. So 250,000 a second needed twelve cores.
- **The choice.** Where the processor has AVX-512 IFMA, found at run time, `commonware-cryptography-curve25519` checks them. Elsewhere, and for all signing, `ed25519-zebra` does. Both follow ZIP 215.
- **The number.** The rule takes **15 to 17 µs** in batches of 64, and 10 to 13 in batches of 512. A whole node takes 24 µs where it took 57 to 63.
- **The price.** About 70 more crates are built, two of them in C, though none of that C is linked. The program grows by 0.7 MB. **Its authors mark that crate as alpha.**

All figures are from one Intel Xeon with IFMA, whose other cores were busy.

## The roofline

A batch of payments from different payers must open three points for each, hash twice, and add up the products. In µs for each payment, the best of at least 40 tries in batches of 64:

| Step | One lane | Eight lanes |
|---|---|---|
| Opening three points: 265 squarings each, one after another | 14 to 16 | 2.0, by an earlier trial of the power alone |
| The sum of products | 12, or 6.2 by that trial if the whole program is built for IFMA | Not measured alone |
| Two SHA-512 | 1.7 | The same |
| The whole | 28 to 31 | **11.2 to 13.9** |

So no library that opens points one by one can reach 20, and `curve25519-dalek` has no way to take a point that was opened elsewhere.
The sum of the right column's parts is about 10, if its products cost what the trial's did. The rule is within a fifth of that at its best, and larger batches gain the rest.

## The options

| Library, in µs for each payment | Alone | 16 | 64 | 256 | Verdict |
|---|---|---|---|---|---|
| `ed25519-zebra` 4.2, as before | 89 to 109 | 36 to 39 | 35 to 39 | 31 to 34 | |
| 5.0, with dalek's IFMA chosen at run time | 91 to 95 | 33 to 37 | 28 to 31 | 24 to 30 | Misses 20. It needs a compiler flag, which `RUSTFLAGS` replaces and no dependent crate inherits |
| `commonware-cryptography-curve25519` 2026.10 | 43 to 50 | 14 to 18 | 11 to 14 | 10 to 13 | **Chosen** |
| `ed25519-simd` 0.1 | | | | | Not run. It builds only if the whole program is built for IFMA |
| `solana-ed25519` 0.3 | | | | | Not run. It has dropped dalek's AVX-512 |
| Our own lanes | | | | | Not written. A fault there is a forged payment |

The program of that comparison is `benchmarks/signatures` in `691e16e9`.

**Wrong guesses.** That dalek's IFMA would do: chosen at run time, its sum took 12 µs, and not the trial's 6. And that the feature would need another format.
The library takes a message only as a namespace's length, the namespace and the rest. But our contexts begin with `t`, which is 116, so any message of 117 bytes can be handed over unchanged.
A payment with no parent and under 24 bytes of terms is shorter, and goes to the other library at the old price.

## What each change gains

`cargo bench -p tidewire-grants --bench rule`, with and without `--features wide`, in turn. These are the medians of three runs, in µs for each payment:

| Batch | Without lanes | With them |
|---|---|---|
| 1 | 120 to 129 | 50 to 55 |
| 4 | 62 to 68 | 34 to 38 |
| 16 | 55 to 58 | 19 to 22 |
| 64, as from clients | 45 to 50 | 15 to 17 |
| 512, as from peers | 39 to 42 | 10 to 13 |

- The lanes' batch has a fixed cost of about 80 µs, so fewer than five signatures are checked singly. For one payment that is 43 µs, and not 100.
- Version 5 of `ed25519-zebra` came along, since it shares its curve with the other and with the links. Its gain without that compiler flag was not measured by itself.

A real node on three cores, which it shared with its four senders, took 100,000 payments of as many payers (`benchmarks/sponsor/checking.py`, three runs of each in turn):

| | Before | After |
|---|---|---|
| The node's processor time, µs | 56.7, 63.2, 61.8 | 23.6, 24.1, 24.0 |
| Accepted in a second | 51,000, 31,000, 36,000 | 103,000, 84,000, 98,000 |
| In the rule by the wall clock, with waits for a core, µs | 57, 92, 81 | 26, 33, 28 |
| The same for single submissions | 151, 168, 162 | 93, 97, 112 |

## The same verdicts

Nodes with and without lanes must agree on every input, or they hang up on each other.

- A signature that the lanes refuse is checked again by the other library, whose verdict stands. So a wrong refusal costs only time.
- A wrong pass would be a split or a forgery, and only tests guard against it. They give both libraries the same input, alone and in any place of a batch: every pair of odd encodings, of which just ZIP 215's 196 must pass;
  keys and commitments of mixed order; unreduced scalars; each wrong bit, in batches of up to 1,100; and two errors that would cancel. They try the lanes only on a machine that has them.
- A search by someone who had not written this found no difference: 1.2 million keys and commitments of small and mixed order, odd encodings and noise, alone and in batches of up to 19;
  and one wrong signature in each place of batches of up to 66, and at the edges of those up to 4,200. Its cancelling pairs in any two lanes, and its scalars at the edges of words, are now tests.
- To do without that library, take the feature `wide` out of `crates/node` and `crates/sponsor`. No verdict changes.

**Not done.** The same library signs in 11 µs, where ours takes 20, which is half of a sponsor's cost. A secret key stays with the older library until the newer is past alpha. Its code for ARM's vectors was not tried.
