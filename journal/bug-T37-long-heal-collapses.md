# T37: a heal that took over 20 s on busy processors collapsed

- **State:** open. One cause is fixed, which came with the fix of [T7](bug-T7-heal-short-of-processor-time.md). That helps in the simulator, but [the real case still fails](#still-open).
- **How it showed:** `fleet-partition.toml` on 80 real nodes and 16 cores, with `--set network.listening=0.45`. `4d7d72a` healed in 33.7 s. `f97a773` had not healed when the run ended, 48 s after the cut, and turned 11% of submissions away, or 60% on a noisier machine.
- **One cause:** Sweeps and readiness waited for a strained heal for 20 s at most, since the signs can be faked. Then all began at once, with every peer, on processors that had nothing to spare.
- **Fix:** Once the backlog has come at half the flood's rate for 10 s while most outbound peers' answers queued, and the node has been short of processor time, they wait for as long as the strain lasts, up to 90 s (`repair/strain.rs`).

  | Simulated, at a 14th of the peak | `4d7d72a` | Before | After |
  |---|---|---|---|
  | 80 nodes, 32 links, 0.135 of a core | 30.2 s | 40.9 s, with `busy` | 30.1 s |
  | 32 nodes, 8 links, 0.13 | 29.2 s | 36.9 s | 34.6 s |
  | The same with 0.115 | 36.9 s | Not in 48 s | 47.7 s |

  That was its first form. With [T12's fix](bug-T12-overload-cpu-is-later.md) too, those heals took 28.9, 40.2 and 40.4 s without it, and 26.5, 37.2 and 38.3 s with it.

- **Test:** `nor_do_they_begin_to_in_the_middle_of_a_long_heal`, and `or_for_ninety_if_most_answers_queue_and_the_node_is_short_of_time`.
- **Cost:** A node that has been short of processor time, and whose own line, or most of whose outbound peers, are slow can have its readiness and some sweeps put off for 90 s, by anyone who feeds it that many old stamps.
- **Failed attempt:** Going by a single moment. The bursts of a jittery line passed for that, and a heal in `old_stamps_and_two_jittery_peers_do_not_make_a_heal_late` took 46 s.
- **Attacked:** With 2 to 5 jittery listeners of 8, and 150 to 400 old stamps a second. That showed [T42](bug-T42-jittery-lines-pass-for-a-long-heal.md), whose fix added the condition on processor time after the table was measured.

## Still open

With the fix, at `be8600c`, the 80 real nodes had again not healed when the run ended, and 40% of the answers were `busy`. Two more were tried, once each, and were no better, so they were not kept:

- Waiting for 90 s whenever the node has been short of processor time. The harness called that run overloaded.
- That, and counting such a shortage as strain by itself.

In both, `busy` began some 10 s after the heal, before any limit had run out, so there is another cause. It has not been traced. The backlog fell steadily, from 310,000 at the mean node to about 50,000 when the run ended.
The runs do not show that the rest arrived. They were made on different machines, and `4d7d72a` was run only once.

`nodes_with_an_eighth_of_a_core_heal_in_thirty_seconds` is expected to fail. It shows a heal that 0.1.0 made in time, but not the `busy`.
