# L1556: a first node accepted at a time years before its own release

- **State:** fixed as far as the node has evidence. The rest is in [L10](../open/L10-one-wrong-clock.md).
- **Found by:** a test of the operator's tools, which tried to break the argument of [L10](../open/L10-one-wrong-clock.md).
- **How it showed:** Its clock showed 2023, as on a machine that systemd starts at its own build date. The payment reached nobody.
- **Cause:** The earliest possible time was the start of 2020.
- **Fix:** It is the start of 2026. The build's own date would be nearer, but would make builds differ, and a builder's wrong clock would stop every node.
- **Test:** The case `first_node_accepts_at_a_time_before_its_own_release`.
- **Cost:** None. The bound has to be moved on by hand.
