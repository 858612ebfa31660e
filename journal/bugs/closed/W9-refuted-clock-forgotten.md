# W9: a restart forgot that peers had refuted the clock

- **State:** fixed.
- **How it showed:** A node 5 h ahead served its OKs while its peers refuted that. Restarted while they were paused, it hid them all.
- **Cause:** The peers' estimate was only in memory.
- **Fix:** While it refutes the clock it is kept in the file `wrong-clock`. The next run goes by it until peers vote, or it lapses as it would have, unless the clock has moved so far that it may have been put right. Nothing is deleted by it.
- **Test:** `a_restart_does_not_forget_that_peers_refuted_the_clock`; `a_refutation_is_kept_until_it_ends`.
- **Cost:** A small file is written each second while the clock is refuted. A node that wrong peers have refuted stays `busy` through a restart, until it has others or the file is removed. A kill in the moment before the first write still forgets.
- **Attacked:** A stranger that is a node's only peer can refute a right clock, and the node is then `busy` through a restart. That ends with the first other peer, inbound or outbound, and stays ended (`its_refutation_outlasts_a_restart_only_until_any_other_peer_comes`).
  A full disk did not save it: [W23](W23-full-node-forgets.md).
- **Since [L42](L42-downtime-passes-for-a-correction.md)** all such evidence is in `expiry` and its copy. The tests are now `protocol: a_reboot_does_not_forget_that_peers_refuted_the_clock`; `node: a_word_is_saved_within_a_second_and_leaves_the_folder_when_it_ends`.
