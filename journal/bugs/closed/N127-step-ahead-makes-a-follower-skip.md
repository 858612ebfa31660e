# N127: a follower from "now" skipped a payment after its node's clock was set ahead

- **State.** Fixed.
- **Found by.** Testing of the clients' fixes.
- **How it showed.** The clock was put right by 2 s between the follower's making and its first page.
- **Cause.** `now-MS` counted back by the wall clock. A wide margin had covered small steps, until W325's fix.
- **Fix.** The node notes its clock's steps (`clock_steps.rs`), and leaves those ahead out of `now-MS` and `time_ms`. That covers steps of any size.
- **Test.** The case `followers_from_now_skip_after_a_small_step_ahead`.
- **Cost.** Two more readings of the clocks at each tick. A node of an earlier release has no such cover.
