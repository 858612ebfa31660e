# Keeping the free lists and our own SHA-256

**Status:** current.

**The problem.** Both are unsafe code that a library could replace, and neither had been measured by itself in a whole node. Each was to go unless it saves 3%.

**The method.** [Two networks differ by up to 5%](measuring-cpu.md), which hides 3%. So all four variants ran in *one* network, as diallers of the same listeners, from one build with thin LTO and switches that were not committed.
There were eight of each at 7,000 tx/s for 25 s, and four of each at about 48,000 for 12 s. Payments had 400 bytes. The figures are medians of each variant's processor time, on five cores of a busy machine with AVX-512.

| Three runs each | 7,000 tx/s | 48,000 tx/s |
|---|---|---|
| As it is, in µs for each payment | 2.85, 2.87, 2.93 | 1.87, 1.91, 1.79 |
| Without `free_lists.rs` | +3.9, +5.7, +3.5% | +4.5, +3.4, +3.3% |
| Without the sixteen lanes of AVX-512 | +4.4, +4.8, +4.0% | +4.1, +4.8, +3.7% |
| With `sha2` alone | +5.7, +6.5, +3.2% | +7.2, +9.1, +8.3% |

**The choice.** Both stay, since each saved over 3% in all six runs.

**Its limit.** These nodes only receive and store. One that also serves clients and other peers takes over twice the time, and hashes no more. There our SHA-256 would save about 2%, by arithmetic. What the free lists save there was not measured.

**What failed.** Three earlier runs took the mean of six, and gave anything from −3 to +10%. In each, a few diallers cost far more than the rest, whatever their variant.
