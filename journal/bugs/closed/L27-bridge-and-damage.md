# L27: a bridge did not carry again what its node had lost to damage

- **State:** fixed.
- **How it showed:** Damage took the only envelope of a payment. The legacy node had the payment, and the bridge was running, but it never crossed again.
- **Cause:** The bridge believed its index, unless it came to submit a child of that payment.
- **Fix:** It starts over when its node's `damage_found` has risen. It first lets the node catch up, and works off any backlog, so that a disk that is often damaged does not keep it at the beginning.
- **Test:** `what_a_node_has_lost_to_damage_crosses_again`.
- **Cost:** Any damage has both pools read again, even if peers had a copy. A payment that is over half a `ttl` old by then does not cross again.
- **Attacked:** With recurring damage and a thin legacy line, which showed [N32](N32-bridge-and-recurring-damage.md).
