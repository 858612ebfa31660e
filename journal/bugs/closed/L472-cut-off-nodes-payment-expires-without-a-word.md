# L472: a cut-off node's payments expired without a word

- **State:** fixed, as far as a relay may: it cannot deliver what has expired.
- **Found by:** the trial of fixes for 0.2.1's known issues.
- **How it showed:** A node accepted a payment while its peer was down for a `ttl`. It deleted the payment, logged nothing of that, and showed `unbroadcast: 0` once it was linked again. All clocks were right.
- **Cause:** Expiry did not know which transactions had reached nobody.
- **Fix:** What expires in [the pledge](../../decisions/pledge.md) becomes a [dead letter](../../decisions/dead-letters.md).
- **Test:** The case `cut_off_nodes_payment_expires_without_a_word` and its three variants. `delivered_payments_become_dead_letters` shows that there is no false alarm.
