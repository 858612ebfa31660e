# T1100: the simulator stops among many restarts

- **Kind:** Stops, warnings and costs
- **Summary:** A simulation of 20,000 nodes with 278 restarts stops with `a packet outran the window`. Real nodes are not affected.
- **How it showed:** The third command of [the figures of 0.3.0](../../decisions/figures-of-0-3-0.md#simulated) stopped in its 17th second on `483dbc6d`, at the assertion in `lab/sim/src/engine.rs`. It passed with 200 nodes and three restarts.
- **Cause:** Not traced. Some host acts at a time before its window began. By reading, a client's next try can be due in the window that has just ended, and `submit_before` schedules it there.
- **Tried:** Handing such a packet over at the window's end, in place of the assertion. On `b1d7e566` that moved 13 packets, the first three by 0.6 to 4 ms, and the run ended. It hides the cause, and so is not in the code.
- **Test:** None. That run takes over an hour of processor time.
