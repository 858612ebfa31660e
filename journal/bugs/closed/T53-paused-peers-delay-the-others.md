# T53: two paused peers delay what a node passes on between its others

- **State:** fixed.
- **Found by:** the random search on real nodes.
- **How it showed:** A node that only dials was all that linked five listeners. While two of those were paused, payments among the others took 12 to 15 s.
- **Cause:** The paused peers' probes went unanswered, which passed for a queue in the node's own uplink. It took itself for drained, and refused each slice to all but its first taker.
- **Fix:** A peer that sends nothing at all is no evidence of a queue.
- **Test:** `protocol: paused_peers_do_not_delay_what_a_node_passes_on_between_the_others`, and the case `paused_peers_delay_the_others`.
- **Cost:** None. Two peers that stop within a timeout of each other still pass for a queue until that is up, and the slowest payment then takes 7.5 s, where it is 4.7.
