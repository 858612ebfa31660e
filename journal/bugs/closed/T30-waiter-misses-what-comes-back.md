# T30: a waiter sat out its whole wait for a transaction that the node was serving

- **State:** fixed.
- **How it showed:** A client waited with `wait=5m` for a payment that a wrong clock hid, or that the disk could not read. That ended a moment later, and others got the payment, but the waiter got nothing.
- **Cause:** A waiter is woken by admissions, and neither way back is one.
- **Fix:** A waiter whose first look was of a hidden stamp, or could not read, looks again twice a second.
- **Test:** `a_waiter_is_served_once_a_wrong_clock_hides_its_transaction_no_longer`, and the one after it.
- **Cost:** A timer for each such waiter. While its stamp is hidden, it reads nothing.
- **Attacked:** By reading, for what many such waiters cost. A real waiter was served after 38 s, and another got its 404 after 40 s.
