# W77: after a restart or a pause, a listener was whole with the first dialler that was back

- **State:** fixed.
- **Found by:** the testing of answers.
- **How it showed:** It denied what another dialler had accepted meanwhile: for a second, or for 11 s after a downtime of five minutes.
- **Cause:** A node waited only for its own dials, and kept nothing of its inbound peers.
- **Fix:** Unless an outbound peer vouches, it waits for them like [for a lost seed](W65-paused-relay-does-not-wait.md). It keeps up to 32 in `diallers.txt`. It is part of [one rule](../../decisions/one-record-for-each-peer.md).
- **Test:** The cases `first_node_does_not_wait_for_its_diallers` and `restarted_listener_denies_before_its_diallers_are_back`, and `protocol: a_listener_waits_for_those_that_had_dialled_it_though_they_have_backed_off`. `but_only_until_they_are_back` guards the cost.
- **Cost:** A new file. With over 32 diallers, or one that does not come back, such a listener is ready 3 s after its first link, and 17.5 s after a downtime of over five minutes.
