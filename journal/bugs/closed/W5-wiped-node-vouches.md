# W5: a node that was catching up vouched for a wiped one

- **State:** fixed.
- **How it showed:** That one was ready with 190 of 20,000.
- **Cause:** An echo could not say "I am behind".
- **Fix:** The message [Doubt](../../../docs/protocol.md#catching-up).
- **Test:** `a_chain_of_wiped_nodes_waits_for_a_holder_that_is_slow_to_speak_or_to_send`, `nodes_that_start_together_are_soon_whole`; the case `wiped_node_vouches_for_another`.
- **Cost:** Doubt travels five links, and a peer of 0.1.0 does not pass it on. A holder that is itself catching up waits until those that copy from it are done.
