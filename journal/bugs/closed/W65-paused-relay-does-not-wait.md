# W65: a paused relay did not wait for the seed that it was about to dial again

- **State:** fixed.
- **Found by:** testing from outside. It was reproduced on `9969ad98` by the case, with three nodes in a line, of which the middle one gets SIGSTOP for 15 to 17.5 s.
- **How it showed:** After the pause the relay and its dialler vouched for each other, and gave 404 for what the seed had accepted 5 s before.
- **Cause:** The link with the seed ended before anything had been asked, and a lost peer did not count as being dialled during the pause before its next dial.
- **Fix:** `readiness/missed.rs`: a peer whose link is lost is waited for until it is back, or has had the time that a dial takes. It is part of [one rule](../../decisions/one-record-for-each-peer.md).
- **Test:** The case `paused_relay_does_not_wait_for_its_seed`, and `protocol: a_node_that_was_paused_waits_for_the_seed_that_it_is_about_to_dial_again`.
- **Cost:** Up to 3 s more until a node is ready, if a peer does not come back, and 17.5 s after a cut of over five minutes.
