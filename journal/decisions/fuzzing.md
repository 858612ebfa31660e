# Fuzzing past the checksums

**Status:** current.

- **The problem.** Random bytes fail the first checksum, tag or handshake, so a fuzzer never reaches the code behind them.
- **The choice.** The fuzz targets hold the session's keys, and recompute the checksums of what they have mutated. Nothing is switched off, so what is fuzzed is what ships.
- **The number.** That reached 92% of the lines, and within three minutes found a file that made the store ask for 150 GB.

[docs/fuzzing.md](../../docs/fuzzing.md) describes the targets.

## Three checks that noise does not pass

The alternatives here were only reasoned about.

**The log's checksums.** A mutated record fails its CRC and is skipped, so the code that trusts an index is never
tried. The usual way round is to switch checksums off in fuzzing builds, and then what is fuzzed is not what ships.
Instead the target injures a real pool and can make the sums right again. It finds the checksummed parts without knowing
the format, by extending a CRC until it matches, and the store's own tests use the same forger.

**The frames' tags.** The fuzzer plays the sender, who has the keys, and the network, which does not.

**The protocol's conversation.** Raw bytes lose a link at the first message. The existing trial has peers that answer in
the right form, but it draws everything from one seed, so to a fuzzer any mutation is a wholly new run. Feeding the
input to its generator is little better: one more draw shifts all that follow. So each step is seeded anew from four
bytes of the input, and inputs can be cut and joined.

It is plain libFuzzer with four compiler flags, in a short script. `cargo install cargo-fuzz` did not build on this
toolchain without `--locked`, and one tool fewer seemed better. There is no address sanitizer: the only unsafe code that the targets reach is the
carry-less multiply, which is compared with the portable code instead.

## What it found

Nothing in what peers or clients send. In the store, behind the checksums:

- A sealed segment's trailer with a wild count made the store ask for **150 GB** as it opened, and abort. It would have
  done so at every start. Found within three minutes.
- The regression test, which tries the neighbouring fields too, found that a row with a wild origin panics a checked
  build. Five fuzzers had just run for 20 s each without meeting that.

Damage passes a CRC-32 once in four billion times, so neither was likely. But the cure is cheap: the numbers of an index
must add up, or it counts as damaged and is made anew (`an_index_that_passes_its_checksums_with_wild_numbers_is_mended`).

## How deep it goes

`fuzz/run 600`, going on from three minutes' worth of inputs, had no finding. The machine was overloaded, so each target
got about a third of a core, and `recovery` a sixth.

| Target | Inputs tried | Edges reached |
|---|---|---|
| `batch` | 31,800,000 | 102 |
| `transaction` | 19,100,000 | 159 |
| `wire` | 9,900,000 | 1,158 |
| `sketch` | 207,000 | 685 |
| `frames` | 194,000 | 704 |
| `recovery` | 19,200 | 3,729 |
| `protocol` | 10,700 | 11,050 |

The first five had stopped growing. The last two had not, and deserve hours.

`fuzz/coverage`, before that run, gave 91.9% of the lines of the protocol, the store, the sketch and the transaction.
That includes every line of the wire decoder, the log's records, and the sketch's locator and roots, and 94% or more of
each file of the repair. The largest gaps were in the real disk, unreadable sectors, status reports and the address book.
I had expected to need valid messages as seeds for `wire`; it covered the decoder from noise.

At `efe1ccf`, `fuzz/run 600` from noise, with a core for each target, had no finding either. That was 140 million inputs for `transaction`, 113 million for `batch`,
30 million for `wire`, 660,000 for `frames`, 590,000 for `sketch`, 62,000 for `recovery` and 28,000 for `protocol`.
