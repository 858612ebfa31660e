# PinSketch: making sketches cheap

**Status:** current.

- **The problem.** Every reconciliation has [a fresh salt](salts.md), so its sketch is built from nothing. An earlier survey put libminisketch at 4 to 6 ns for each element and syndrome, and the one Rust crate needed libclang.
- **The choice.** Our own PinSketch, which multiplies whole vectors without carry.
- **The number.** 0.21 ns for each element and syndrome, and 9.3 µs to decode 16 differences. The aims were 1 ns and 60 µs.

I did not repeat that survey. [Another entry](reconcilers.md) compares PinSketch with other schemes.

All figures below are medians from one run for each step, on a shared AMD EPYC (Zen 5), of

    cargo bench -p tidewire-sketch -- --min-time 0.05

The first version (`2ab5db1`) ran without `--min-time`. Unchanged code moved by up to 10% between runs, and by more on
sets of 10.

## Building

Nanoseconds per element per unit of capacity, for 16,000 elements at capacity 48:

| Option | Portable | 128-bit | 256-bit | 512-bit |
|---|---|---|---|---|
| One element at a time (`2ab5db1`) | 3.1 | 1.7 | | |
| **Whole vectors (kept)** | 2.9 | 0.84 | 0.41 | 0.21 |
| Whole vectors and a grid of powers (`cea4085`) | 4.3 | 0.75 | 0.38 | 0.19 |

Time halves with each doubling of width, so the wider instructions pay, and one macro serves all three widths.

**A wrong guess.** I expected the reduction after each product to be the main cost. The grid (baby steps and giant
steps) makes most syndromes dot products, which are reduced once per batch. It gained only about 10%, and made the
portable code half as slow again. The carry-less multiplier itself seems to be the limit, and the grid saves none of
those multiplications. I removed it.

Small sets miss the target: 10 elements at capacity 8 cost 1.8 ns a unit. That is 0.14 µs in all, so I left it.

## Decoding

Microseconds, with one syndrome to spare:

| Differences | 2 | 8 | 16 | 32 | 64 |
|---|---|---|---|---|---|
| One element at a time, squaring by long division (`2ab5db1`) | 1.7 | 9.1 | 27 | 87 | 308 |
| 512-bit vectors, squaring by a matrix (`6b66e43`) | 1.8 | 5.6 | 13 | 40 | 139 |
| **And quadratics solved directly (kept)** | 0.5 | 4.5 | 9.3 | 27 | 86 |
| The same, 256-bit | 0.5 | 4.3 | 11 | 31 | 104 |
| The same, 128-bit | 0.5 | 5.1 | 14 | 44 | 153 |
| The same, portable | 0.6 | 15 | 47 | 160 | 589 |

The matrix first made the portable code slower (762 µs for 64, from 625), as its inner loop ran down a column. Running
along rows brought that to 710.

## Failing

Microseconds to refuse a set of twice the limit, 512-bit:

| Limit | 8 | 16 | 32 |
|---|---|---|---|
| One syndrome to spare | 0.4 | 0.8 | 1.6 |
| None to spare | 1.9 | 2.5 | 5.8 |

With a spare syndrome, Berlekamp–Massey outgrows the limit and no root is looked for. Without one, the 32 squarings
that root finding needs anyway show whether all the roots exist, before any splitting. So callers should keep a spare:
it makes failing three to four times cheaper, as well as guarding against a wrong answer.

## Only reasoned about

- **No randomness in root finding.** Walking a fixed basis separates any roots within 32 rounds. A peer can choose
  elements that need nearly all the rounds (a test does), but can never make it take more.
- **A table of four slice operations**, chosen once, instead of algorithms generic over the processor. It costs an
  indirect call per slice. In return the algorithms are plain code, and `unsafe` stays in `field/native.rs`.
- **Integer multiplication in the portable code**, instead of look-up tables. A table must be built for each factor,
  and here every element has its own.

## What is not known

- The Arm code (PMULL, one element at a time) passes the tests under `qemu-aarch64`. It has never been timed.
- The narrower x86 widths were timed on this processor, not on the older ones that would use them.
- I broke six things on purpose, and the tests noticed three. Of the rest, stopping one round early does no harm,
  since a last pair is solved as a quadratic; stopping two early fails the test that I then added. The other two were
  the guards against a zero root and a repeated root. I believe that no syndromes reach them, because either would imply a
  shorter recurrence. They stay, since peers choose the input and each is one comparison.
