# H62: one payer's held payments stop all crossing at a bridge

- **State:** fixed. It came with the fix of [T63](T63-bridge-stays-behind.md).
- **Found by:** the attack on that fix.
- **How it showed:** A payer sent a chain of payments whose envelopes have no room for a parent, and 423,000 small children behind it. Another's payment had not crossed after 45 s.
- **Cause:** The bridge reads nothing more while 420,000 are held, and goes through all of them for each step of the chain. That limit also counts payments and not bytes.
- **Fix:** Each is filed under the parent that it waits for (`bridge/src/held.rs`). The limit is 250 MB. Beyond it the bridge keeps only their IDs, reads on, and has them sent again later, as it does after damage ([N32](N32-bridge-and-recurring-damage.md)).
- **Test:** The cases `one_payers_held_payments_stop_the_bridge` and `few_large_chained_payments_make_all_late`; those in `held.rs`.
- **Cost:** A payer who keeps that room full has the bridge read the legacy pool again and again, on a second link. Other payments that have to wait then take that long.
