# W119: bridges whose clocks were right doubled most payments that were 90 s late

- **State:** fixed. The first fix of W92 had caused it, and was never released.
- **Found by:** the attack on the fixes for the clients.
- **How it showed:** One bridge's node had only inbound peers. About 150 of 200 such payments became two transactions.
- **Cause:** That bridge allowed for any error of its node's clock, and so kept a payment's own time where the other took a step.
- **Fix:** That part of the fix is undone, since this took no fault. A bridge allows only for the times of which it has evidence.
- **Test:** `a_late_payment_is_stepped_by_right_clocks_whatever_peers_the_node_has`, and the case `bridges_with_right_clocks_double_late_payments`.
- **Cost:** A corner of [W92](W92-bridge-with-a-clock-a-minute-out.md) stays open.
