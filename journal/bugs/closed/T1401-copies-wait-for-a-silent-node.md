# T1401: with `copies`, every second batch waited for a silent node

- **State:** fixed.
- **Found by:** a test of the clients and connectors.
- **How it showed:** Two nodes served and a third was frozen. `submit --copies 2` got 891 of 5,000 lines through in 100 s, and the others grew too old. The packages took 12 to 18 s.
- **Cause:** A round began at the node that had given the last copy, and went on to whichever came next.
- **Fix:** With `copies`, a node that has failed its last try comes last, and so is asked only for a payment that needs it.
  - *Rejected:* to begin at the node that gave the first copy. That still waits at every batch if the silent node lies between the other two.
  - *On the way:* at first the Rust client only put failures last. It then tried the third node once though it had no need to, with a large batch, and lost 21 s. Nodes that have served now come before untried ones.
- **Test:** The case `copies_wait_for_a_silent_node_again_and_again`; `a_silent_node_is_waited_for_only_once`, for all three clients.
