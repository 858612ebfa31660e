# L19: the bridge did not notice a restart between two requests

- **State:** fixed.
- **How it showed:** A node came back without a payment that it had listed, and no request of the bridge's had failed. The payment never crossed again, though the legacy node had it.
  That takes a bridge that is paused or held up, a proxy that tries again, or a restart within one round. A listing also has what is not yet synced, so the bridge need not have had an OK.
- **Cause:** The bridge started over only after a failure, and otherwise believed its index.
- **Fix:** In each round it works out when the node started, as `time_ms - uptime_ms`, and starts over if that has moved (`epoch.rs`).
- **Test:** `what_a_node_has_lost_in_a_restart_that_failed_no_request_crosses_again`.
- **Cost:** Every restart now has both pools read again. A bridge that reaches several nodes through a load balancer starts over at each change. Two starts within 0.2 s pass for one.
- **Attacked:** Damage is another way to lose a payment unnoticed: [L27](L27-bridge-and-damage.md). A load balancer was only reasoned about: one that changes nodes at each request stops the bridge, which logs why. Before, each change had the node's whole pool read again.
