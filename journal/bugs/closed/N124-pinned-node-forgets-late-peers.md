# N124: a node that had any outbound link still forgot peers that it found late

- **State.** Fixed. It was what the fix of [N99](N99-late-peers-are-forgotten.md) left.
- **Found by.** Testing of the operator's tools.
- **How it showed.** A node had a pin to a lone listener, and its seed came 36 s late. It was killed 12 s later. Its book was empty, and its next payment did not spread.
- **Cause.** The pause between saves began again only with the first outbound link.
- **Fix.** It also does once the node has had more such links than at its last save, for 2.5 s.
- **Test.** `also_by_a_node_that_had_a_link_before`, and the case `pinned_node_forgets_peers_found_late`.
- **Cost.** A few more saves after each gain of links.
