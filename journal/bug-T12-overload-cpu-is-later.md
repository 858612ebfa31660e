# T12: `overload-cpu.toml` missed limits that it used to keep

- **State.** Partly fixed, and open [with 32 links](#with-32-links). With 8, delivery is kept, but seed 13 of 16 misses the throughput, and on seed 15 `busy` outlasts the surge by 12 s, where 10 are allowed. It came with the first fixes of [H4](bug-H4-false-alarm.md) and [T4](bug-T4-overload-cycle.md).
- **How it showed.** At 30 nodes and 8 links, seeds 1 to 4 passed at `4d7d72a`, with p99 at 13.0 to 14.1 s. Then it was 13.6 to 19.6 s, and two broke a limit.
- **Cause.** Those of T4. New among them were a reserve that was let in on top of the throttle's share, and a safe rate above the rate that had raised the alarm.
- **Fix.** That of T4. Its first five rules brought delivery back in time, but seeds 1 and 2 had throughputs of 1.39, where 1.4 is asked. With the rest, and a reserve that is soon restored, seeds 1 to 16 had 1.43 to 1.55, and p99 was 5.4 to 10.4 s.
  All sixteen passed then. After other changes to the protocol the least is 1.41, and seed 15 resumes late, which has not been traced.
  Later still, seed 13 went from 1.41 to 1.38, so the test below fails if all its seeds are asked for. The other fourteen had 1.40 to 1.51. That has not been traced either.
- **Test.** `a_surge_beyond_the_processors_keeps_its_limits`, on fifteen seeds [if asked](../docs/simulator.md). `busy_ends_soon_after_every_surge` has seed 15, and is expected to fail.
- **Cost.** See T4.
- **Failed attempts.** None of these passed both of seeds 1 and 2: a `FLOOD_GAIN` of 1.2, 1.3 or 2; shutting when a third or a quarter of the outbound peers are behind, or none is; undoing [N13](bug-N13-stuck-behind.md).
  Without the earlier alarm, the other rules missed the throughput.
- **Attacked:** traces of three seeds showed the throttles overshooting after each alarm, which raised the next. No single commit was shown to have cost throughput.

## With 32 links

As it is shipped, with 100 nodes, the scenario does worse than it did before those fixes. CI runs only the small form.

At 90 nodes, seeds 1001 and 1002 used to miss only the throughput ([results](../docs/results.md)). Seed 1001 now also has 32% of needless `busy`, and resumes after 16 s.
The nodes that are furthest behind stay 2,000 to 5,000 behind after the surge. That this keeps the listeners wary is likely, but has not been traced, and no fix has been tried.

One seed cannot tell two commits apart:

| Seed | Needless `busy` at `0420ad8` | p99 | At `a6e6f50` | p99 |
|---|---|---|---|---|
| 1 | 7.6% | 11.8 s | 16.7%, at `591560e` | 11.7 s |
| 2 | 15.6% | 13.1 s | 20.5% | 13.5 s |
| 3 | 41.9% | **15.9 s** | 31.9% | **16.3 s** |
| 4 | 15.9% | **15.4 s** | 40.6% | **15.1 s** |

The throughput was 0.95 to 1.03 in all. The first resumed after 13 s, and the others not in the 20 s that the load goes on.
