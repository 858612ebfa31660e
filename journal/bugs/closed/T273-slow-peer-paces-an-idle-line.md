# T273: one slow peer made a node with an idle line `busy`

- **State:** fixed. It came with the fixes of [N26](N26-thin-uplink-between-peers.md) and [N120](N120-bursts-behind-a-full-peer.md), and was never released.
- **Found by:** The attack on those fixes.
- **How it showed:** A listener took 1,000 payments in 2 s of every 10, and had a dialler whose own line carried 30 kB/s. It refused 14 to 26% in six runs of six. A slow node beyond a full peer did the like in three of six.
- **Cause:** When a burst begins, nothing has a receipt, and the slow peer has lately been sent most. For that instant it passed for the best way out, and all the ground that it had lost by its own fault counted.
- **Fix:** Only ground that it loses while it is the best way, or starved, counts. Nothing was refused in four runs of each case.
- **Test:** `busy::twins::a_slow_dialler_does_not_pass_for_the_best_way_out_between_bursts`, and the cases `one_slow_dialler_makes_an_idle_listener_busy` and `slow_circuit_paces_bursts_on_an_idle_line`.
- **Cost:** None was seen. The forms with a cap are [T272](../open/T272-slow-or-new-peer-costs-clients.md).
