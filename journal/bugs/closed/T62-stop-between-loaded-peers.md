# T62: a node that was all that linked two loaded peers got no all-clear

- **State:** fixed. [L48's fix](L48-all-clear-omits-latecomers.md) had caused it.
- **Found by:** Testing of the fixes to the operator's tools.
- **How it showed:** Each of three nodes in a row took 400 payments a second, and the middle one was stopped. It warned in 15 stops of 15, and in 5 a peer still lacked some of its payments.
- **Cause:** Its latecomers were a mixture from both sides, so no choice of the first few matched either peer. And a peer that had more in a slice, and had its sample too, was slow to pull it.
- **Fix:** It also tries just those that each peer has sent. It offered another sample each time too, until [that had ceased to matter](../../decisions/cache-misses.md#what-holdings-still-needs).
- **Test:** The case `stop_between_two_loaded_peers_never_ends`; the story `a_node_that_is_all_that_links_two_loaded_peers_mostly_hands_over_to_both`.
- **Cost:** Up to 16 MB more during a stop. Such a stop still takes about 3 of its 4 s, since the peers lack what only the repair brings, so now and then it warns, and has to be tried again.
