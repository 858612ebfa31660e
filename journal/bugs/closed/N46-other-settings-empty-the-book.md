# N46: changing the settings node by node parted a network for good

- **State:** fixed.
- **Found by:** Testing of the operator's tools.
- **How it showed:** Three listeners whose seed had gone were given another `ttl` in turn, as the runbook says. Each ended with no address but the seed's, and what it accepted reached nobody.
- **Cause:** One answer under other settings removed an address from the book. The node that had changed forgot those that had yet to, and they forgot it.
- **Fix:** Such an answer forgets no address, however the node knows of it. After 3 in a row, or 64 if it was ever reached, it is dialled about once a minute, and only while the node lacks links. It is not passed on, and is among the first to go from a full book.
- **Test:** The case `changing_settings_node_by_node_parts_the_network_for_good`; the story `nodes_that_change_their_settings_one_by_one_find_each_other_again` and the next.
- **Cost:** A node that lacks links goes on dialling listeners of another network.
