# W1209: a network of one denied a lost payment once the mark was removed

- **State:** fixed.
- **Found by:** a test of the operator's tools.
- **How it showed:** 404, `absent`, and `clock` for a repeat, where a node with a peer gave 503.
- **Cause:** With nobody to ask, the driver answered every question with `Absent`, and never looked at the pledge's lost IDs.
- **Fix:** It looks.
- **Test:** The case `lone_node_denies_a_lost_payment_once_the_mark_is_removed`.
