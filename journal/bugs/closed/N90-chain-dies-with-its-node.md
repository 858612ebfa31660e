# N90: a chain that died with its node could not be sent again in time

- **State:** fixed.
- **Found by:** using the product as a gateway would.
- **How it showed:** A node accepted a chain of 30 and was killed. Another named one missing parent every 8 s. A client that obeyed needed 120 s for 15 links, and then all got `clock`. It wrapped the payments anew, and when the dead node came back both versions spread.
- **Cause:** A node can name only the parents of what it is sent. Our clients kept nothing, and the guide did not say to.
- **Fix:** `Network` keeps what was accepted for ten minutes, up to 64 MiB, and answers `missing_parents` with all the ancestors that it has (`client/src/network/chains.rs`). `submit --outbox` and `wallet.py` keep them in a folder between runs. `wallet.html` sends its chain with each payment. [The reasons](../../decisions/submit-in-batches.md#chains).
- **Test:** The case `chain_dies_with_its_node`; `a_chain_that_has_died_with_its_node_is_sent_again_at_once`; `a_later_run_sends_the_whole_chain_in_the_outbox_to_a_node_that_lacks_it`; and one in `.ci/browser`.
- **Cost:** Up to 64 MiB in a client. A chain whose first lost link is over `max-clock-error` old still has to wait for its node, or be wrapped anew.
