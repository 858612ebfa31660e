# H40: on a machine with a wrong clock, `submit` never used its sound node

- **State:** fixed.
- **Found by:** testing of the clients.
- **How it showed:** A wallet ran beside its first node, and their clock was ten minutes out. That node was `busy`, the second said `clock`, and every `submit` ended with status 3.
- **Cause:** The machine's clock confirmed the node's against its peers, though it was the same clock.
- **Fix:** A node's time is passed over if it is `busy` for its clock, or its peers put it behind, or put it ahead while it is `busy` for any reason. Such a `busy` also ends the reading that was being counted on from, and no longer keeps a stamp that is too old from being replaced.
- **Test:** `nor_by_this_machines_clock_against_the_nodes_peers`, `this_machines_clock_confirms_none_that_is_disputed`, and the case `submit_never_uses_the_node_whose_clock_is_right`.
- **Cost:** None beyond that of L43.
