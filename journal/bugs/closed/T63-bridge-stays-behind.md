# T63: a bridge that had been down stayed three minutes behind for good

- **State:** fixed. The first fix of W92 had caused it, and was never released.
- **Found by:** the attack on the fixes for the clients.
- **How it showed:** Its node had only inbound peers. After 190 s of downtime, every payment crossed 181 s late.
- **Cause:** Payments that waited for a stamp filled the queue. Those behind them grew as late meanwhile, and waited in their turn.
- **Fix:** Payments that wait are kept apart (`bridge/src/held.rs`), and the bridge reads on. At such a node none waits now either.
- **Test:** `payments_that_wait_for_a_stamp_hold_up_no_others`, and the case `bridge_stays_three_minutes_behind`.
- **Cost:** Up to 420,000 payments in memory, while a node's clock is nearly two minutes out.
