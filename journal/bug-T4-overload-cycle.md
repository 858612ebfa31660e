# T4: admission reopened into the next collapse

- **State.** Partly fixed. In `overload-patient-clients.toml` p99 was 33 to 42 s. With this rule, at settings near the final ones, it was 11 to 35 s, and over the limit of 15 on about half of the runs.
  Real nodes under a quota of processor time took 42.6 s before, and 15.3 s and 42.9 s in two runs since, on different seeds. So no gain is shown there.
- **How it showed.** After each alarm the share doubled every 1.7 s, to several times what the network carries.
- **Cause.** The alarm takes 3 s, and nothing was remembered of the last one.
- **Fix.** What was let in before an alarm, over the time that it took to work off, is the safe rate. The share doubles every 1.1 s up to that, and every 20 s beyond it (`admission/throttle.rs`).
  What is left is a few nodes that stay behind, too few to keep the alarm going, while retries with old stamps lower what the network carries.
- **Test.** `a_surge_that_took_8_s_to_work_off_is_not_let_in_again_for_long`. `clients_that_keep_trying_do_not_make_an_overload_late` is expected to fail.
- **Cost.** If the network recovers under an unchanged load after repeated alarms, reopening is slow for 30 s.
- **Failed attempts.** Slowing down at a part of the flood's peak, or shrinking the share while the node lags: shares drifted apart, and `busy` outlasted surges by over 10 s. A safe rate a sixth lower missed the throughput of `overload-mild-start.toml`.
- **Attacked:** the seven `overload*.toml` were compared with `4d7d72a`, at 30 nodes and 8 links. With a `FLOOD_GAIN` of 1.2, `overload-mild-start.toml` just missed its throughput, so it is 1.4.
  Then, with [T1's attempt](bug-T1-thin-uplink-never-busy.md) in, six passed on seed 1, among them `overload-retrying.toml`, which had failed, and `overload-patient-clients.toml` took 18.6 s, from 41.6. [`overload-cpu.toml` is worse](bug-T12-overload-cpu-is-later.md).
