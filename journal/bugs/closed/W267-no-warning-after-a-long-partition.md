# W267: a follower was not warned after a partition that had outlasted a lifetime

- **State:** fixed, as far as a node can know of it.
- **Found by:** testing of what the documents admitted and did not list.
- **How it showed:** A node was cut off from its seed for over a `ttl`, and kept one peer on its own side. 200 payments came and went beyond the cut, and `watch` said nothing.
- **Cause:** The node counted as caught up throughout, so its checkpoints stayed fresh, and no peer had shown it anything.
- **Fix:** The driver notes since when each address has been out of reach (`driver/outages.rs`). A listener tells its uptime when it greets. If both come to a `ttl`, every follower with an older checkpoint is told `overdue` once, and the node logs it.
- **Test:** `node: so_is_one_whose_node_was_parted_from_a_running_peer_for_a_ttl`, and the case `follower_is_not_warned_after_a_partition_of_a_lifetime`.
- **Cost:** Followers are warned in vain if only one path was down for so long, or the peer was paused.
- **What no node is told:** One that never dialled across the cut sees nothing of it. If the far listener has restarted, that looks like a long downtime, after which a warning would go to the followers of all its diallers.
  The node keeps all this in memory, so its own restart begins the count anew.
