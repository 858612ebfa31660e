# W104: after a pause, dropping a dead link ended the wait for that seed

- **State:** fixed.
- **Found by:** the testing of answers.
- **How it showed:** The node was ready the moment that it closed the link, and denied all that the seed held until it had dialled again.
- **Cause:** What was open went with the link, and the wait for dials had ended long before.
- **Fix:** That of [W65](W65-paused-relay-does-not-wait.md): a peer that is lost before it has been covered has the time of a dial from then. It is part of [one rule](../../decisions/one-record-for-each-peer.md).
- **Test:** The case `dead_link_to_a_seed_ends_the_wait_for_it`, and `protocol: and_for_one_whose_link_has_died_without_a_word`.
- **Cost:** 3 s more, if that peer is really gone.
