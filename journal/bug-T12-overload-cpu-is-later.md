# T12: `overload-cpu.toml` missed limits that it used to keep

- **State.** Partly fixed: delivery is in time again, but too little is accepted. It came with the first fixes of [H4](bug-H4-false-alarm.md) and [T4](bug-T4-overload-cycle.md).
- **How it showed.** At 30 nodes and 8 links, seeds 1 to 4 passed at `4d7d72a`, with p99 at 13.0 to 14.1 s. Then it was 13.6 to 19.6 s, and two broke a limit.
- **Cause.** Those of T4. New among them were a reserve that was let in on top of the throttle's share, and a safe rate above the rate that had raised the alarm.
- **Fix.** That of T4. On top of `9282c48` those seeds passed, with p99 at 6.6 to 9.1 s and throughputs of 1.48 to 1.58, where 1.4 is asked.
  With the changes to the protocol that followed that commit it is 7.8 to 14.0 s, and 1.22 to 1.51. Which of them costs the throughput has not been found.
- **Test.** `a_surge_beyond_the_processors_keeps_its_limits` is expected to fail.
- **Cost.** See T4.
- **Failed attempts.** None of these passed both of seeds 1 and 2: a `FLOOD_GAIN` of 1.2, 1.3 or 2; shutting when a third or a quarter of the outbound peers are behind, or none is; undoing [N13](bug-N13-stuck-behind.md).
  Without the earlier alarm, the other rules missed the throughput.
