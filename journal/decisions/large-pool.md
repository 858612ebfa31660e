# A pool of 170 million, and a warning before it fills

**Status:** current.

- **The problem.** Two hours at 20,000 tx/s with surges are some 170 million transactions. No node had held more than 51 million. And the only warning of a pool that is too small came when it was 85% full,
  which at 100,000 tx/s is a minute before clients are refused.
- **The choice.** The index stays [as it is](store-index.md), and so does the format. The scrub reads an index in pieces. A node forecasts the size that it needs from the stamps of the last minute.
- **The number.** With 171 million, a node takes 141 to 147 MB, answers 0.3 s after a kill, and is ready after 3.4 to 4.7 s.
- **The miss.** It is not quite as cheap as an empty one. It uses about 1 µs more for each transaction at 7,000 a second, which is 0.7% of a core, and an OK takes 0.3 ms longer at the median.

## The measurement

    tidewire-lab scale /dev/shm large-pool

It writes two hours of 23,500 a second, with bodies of 18 B, into 14.9 GB. Three linked nodes share those files, and run at 7,000 tx/s beside three with empty pools, while 23,500 a second expire.
At the end one node's digests of 170 million are compared with what was made, and were right each time. These are dev builds on four cores of a shared machine, which was much busier in the first run. So compare only full with empty.

| Three windows of 15 s | Full: µs at the gateway; at the two others | Empty | OK at p99, ms: full; empty | Memory, MB | Answers; is ready, s |
|---|---|---|---|---|---|
| Before | 20.2 to 20.8; 7.1 to 8.6 | 15.3 to 15.8; 4.1 to 5.0 | 9.2 to 9.9; 9.6 to 9.8 | 149 to 154 | 0.4; 3.5 to 4.6 |
| After | 7.5 to 9.1; 3.3 to 4.2 | 6.6 to 8.7; 2.3 to 3.3 | 2.6 to 5.2; 2.3 to 4.2 | 141 to 147 | 0.3; 3.4 to 4.7 |
| `2b31f20e`, with thin LTO on three cores | 9.6 to 11.2; 3.5 to 5.0 | 10.0 to 11.1; 2.8 to 3.9 | 3.3 to 4.0; 3.4 to 4.2 | 142 to 148 | 0.3; 3.5 to 4.6 |

I expected the catalog's trees, with 114,000 slices and 1,080 segments, to slow the relay's thread. In the profile they did not show. Half of the node's time was the compactor's, for the scrub, which checks the whole pool once an hour.
And half of that was page faults: it read each index whole, and listed its rows, in 16 MB of fresh memory. It now reads 64 blocks at a time into one buffer, and lists nothing. The check of all files every 5 s no longer opens them.
I did not profile what is left. By reckoning it is the scrub's 47,000 records a second.

**Not measured:** a start from a real disk with a cold cache, which reads 49 MB in 2,160 reads and syncs each file; and ordinary bodies, with which the scrub reads five times the bytes.

## The warning

The default pool carries 9,300 tx/s for two hours. Dividing 32 GiB by 400 B gives 11,700, but each record takes 69 B more, and a 16th is kept for peers.

| Option | Why not |
|---|---|
| A lower threshold on the share that is used | A pool that is right for its traffic is 70% full for good, and at 100,000 tx/s any threshold leaves only minutes |
| Extrapolating the pool's growth | A node that starts, or catches up, grows fast whatever its size |
| The rate of admissions, times the lifetime | A catch-up looks like a hundred times the traffic, and a restart forgets the rate |
| **The bytes stamped in the last minute, times the lifetime** | Chosen. The catalog has them already, so it needs no state |

The others were only reasoned about. A burst makes the log and the status warn for a minute, though the pool could take it. The alert waits for two. A node that is full admits less, and so reports too little; the old alert covers that.
On a real node with 64 MiB, 2,000 transactions gave the warning when the pool was 1% full. `the_size_that_is_forecast_after_a_minute_is_enough_for_good_and_a_tenth_less_is_not` holds the figure to what a store really takes.
