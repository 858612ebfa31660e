# W551: one payment had not reached one node when a run ended

- **State:** not a bug. Nothing was lost, and no answer was wrong.
- **Found by:** One run of `highest-rate.toml` on 0.2.1, with 6 nodes, 3 outbound links, 100,000 tx/s, seed 2 and a drain of 3 s. `complete` failed: at 17.0 s a node lacked one payment, which another had accepted at 14.0 s.
- **Cause:** The run ended 3.0 s after that OK, and the promise is 10 s at p99. What the flood misses is compared once its stamp is 2 s old, so a repair takes about 3 s. `complete` fails for whatever is still on its way when the drain ends.
- **Evidence:** That run's folders were not kept, so that very payment cannot be followed. These runs are of 0.2.1 and the same scenario.

| Runs | Drain of 3 s | Drain of 30 s |
|---|---|---|
| Real nodes, 15,000 tx/s on two cores, seed 2, 10 each | One failed in the same way, for 4 pairs of a node and a payment. In five others the slowest payment took 3.0 to 3.3 s | All complete. The slowest took over 3 s in seven, and 4.84 s at most |
| Real nodes, 100,000 tx/s on two cores, which overloads them, 6 each | All failed | All complete |
| Simulated, 100,000 tx/s, seeds 1 to 12 | All complete | All complete. With seed 2 the slowest took 4.32 s |

- **Fix:** None. A drain that is shorter than the promised delivery time cannot judge `complete`. The scenario's own is 10 s.
