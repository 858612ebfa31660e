# N128: `submit` shunned the only node that relayed

- **State.** Fixed.
- **Found by.** Testing of the clients' fixes.
- **How it showed.** The first node was cut off and at its limit, and the second was catching up. None of 400 was paid. N109's fix caused it.
- **Cause.** Any limit made it pass over nodes that were not ready.
- **Fix.** It does so only if a payment has got through in the last 5 s.
- **Test.** The case `submit_at_a_cut_off_nodes_limit_shuns_a_node_that_relays`.
- **Cost.** None.
