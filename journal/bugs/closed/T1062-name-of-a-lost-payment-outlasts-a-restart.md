# T1062: the name of a lost payment stops digests until it expires, if the node has restarted

- **State:** fixed. 0.3.0 and 0.2.1 have it. It is what was left of [T182](T182-name-outlives-every-copy.md). No answer was wrong.
- **Found by:** the random search on real nodes.
- **How it showed:** In two worlds, in each of which a node stops, and a peer comes back with an old or empty folder. 4100004 failed in four runs of four, and 4100368 in two of four.
  The status had 1 to 13 `missing`, and no gap. The promise is that digests stop waiting 30 s after that peer has caught up without them.
- **Cause:** A name was saved without its peer, so after a restart no return wrote it off.
- **Fix:** The state also says who has named what (`readiness/namers.rs`), and at a start each such peer counts as one that has just left. The idea is a trial's, which kept them among the gaps.
  They have lines of their own, `named-by`, since gaps are merged and abridged by their stamps. If those lines are lost or find no room, the names merely go on stopping digests.
- **Not chosen:** To save only the span of each peer's names. That could write off a name of another peer, and so give a wrong digest.
- **Test:** `protocol: a_name_is_written_off_though_the_node_has_restarted_and_not_before_its_peer_is_back`. World 4100004 failed just before the fix, and passed twice with it.
- **Cost:** About 35 bytes more in the state for each missing ID, which took 98.
