# T12: `overload-cpu.toml` misses limits that it used to keep

- **State.** Open. It came with the fixes of [H4](bug-H4-false-alarm.md) and [T4](bug-T4-overload-cycle.md), or beside them. They stay, since those bugs were worse.
- **How it showed.** At 30 nodes and 8 links, seeds 1 to 4 passed at `4d7d72a`, with p99 at 13.0 to 14.1 s. With a `FLOOD_GAIN` of 1.2 it was 13.1 to 17.6 s, and three broke a limit, with throughputs down to 1.19 where 1.4 is asked.
  With 1.4 it was 13.6 to 19.6 s, and two did. That and the attempts below were measured with [T1's attempt](bug-T1-thin-uplink-never-busy.md) in.
- **Cause.** Not found.
- **Test.** `a_surge_beyond_the_processors_keeps_its_limits` is expected to fail.
- **Failed attempts.** None of these passed both of seeds 1 and 2: a `FLOOD_GAIN` of 1.2, 1.3 or 2; shutting when a third or a quarter of the outbound peers are behind, or none is; undoing [N13](bug-N13-stuck-behind.md).
