# N57: seeds that never answer push out a lost peer, and a partition does not heal

- **State:** fixed. It came with the fix of [W126](W126-diallers-with-several-seeds.md).
- **Found by:** the attack on that fix.
- **How it showed:** A node with four slots and twelve dead seeds was cut from a peer, and filled its slots from its own side. It had not dialled that peer again 45 s after the heal.
- **Cause:** Every silent seed counted as a lost peer, and only the most recently lost are kept.
- **Fix:** That fix was undone.
- **Test:** `protocol: seeds_that_never_answer_do_not_push_a_lost_peer_out`, and the case `dead_seeds_push_out_a_lost_peer`. `an_even_split_heals_with_each_body_sent_once` failed too.
- **Cost:** W126 is open again.
