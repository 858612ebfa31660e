# W1960: a listener's peers deny a dialler's backlog of large payments

- **State:** fixed.
- **Found by:** a test of the core under thin lines.
- **How it showed:** A gateway sent its listener 300 payments of 30 kB over 100 kB/s. The listener refused to deny them, but gave its own peers a plain no, and those gave 404. With the same bytes in payments of 400 B they gave 503.
- **Cause:** An inbound peer is believed to hold a backlog once it is *supplying* one, and that went by the number of payments alone: 83 a second. [W187](../open/W187-ready-though-behind.md#a-backlog-of-large-payments) had made bytes count for `/readyz` only.
- **Fix:** Each byte of a payment beyond its first 1,000 earns belief too, by a pull or by the flood, so 8 kB a second will do (`readiness/deliveries.rs`). Payments of the usual size count as before.
- **Test:** The case `peer_of_a_listener_denies_a_diallers_large_backlog`, and `protocol: a_listeners_peers_do_not_deny_its_diallers_backlog_of_large_payments`.
- **Cost:** A dialler that wants a listener's peers to refuse needs as many bytes of valid old payments as before, but fewer payments.
