# W1400: `copies` counted one node twice

- **State:** fixed. Nodes of 0.3.0 can still be miscounted behind a balancer that gives successive requests to different nodes.
- **Found by:** a test of the leads that earlier tests had left.
- **How it showed:** Two balancers fronted two nodes, of which one was down. All three clients reported two copies, and one node had the payment.
- **Cause:** They counted addresses, and an OK did not say which node had given it.
- **Fix:** [Each answer names its node and its uptime](../../decisions/counting-copies.md), and two names count as two only if both were in use at one time.
- **Test:** The case `copies_counts_one_node_twice`; `clients/tests/copies.py`, with a restart, clones and nodes that give no name; `only_nodes_that_ran_at_the_same_time_count_as_several`.
- **Cost:** About 40 bytes in each answer, and none for each payment of a batch or a stream. With a node of 0.3.0, a status for each batch, and no streams.
