# W1466: a cache could go on saying that a halted sponsor was ready

- **State:** fixed.
- **Found by:** a check of what the product assumes of outside things.
- **How it showed:** The sponsor's `/readyz` and `/healthz` gave a 200 without `Cache-Control`.
- **Cause:** Only the answers in JSON had that header.
- **Fix:** The server adds it to every answer, as the node's does.
- **Test:** `tidewire: a_sponsor_is_unready_while_no_node_shows_it_the_network_and_endorses_all_the_same`.
