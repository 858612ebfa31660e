# W1456: a sponsor that could not read the feed looked healthy, and a clone voided its grant

- **State:** fixed.
- **Found by:** a trial of a network with an owner, as a new user.
- **How it showed:** Its token lacked the scope `read`. It was ready, with a silence of 0, and did not halt at its clone's payment.
- **Cause:** A failure of the feed was only logged, and the silence counted only statuses.
- **Fix:** A start fails if every node refuses the feed for good. The silence now runs while the feed fails or no node has a peer, and after 10 s of it `/readyz` fails.
- **Test:** The case `sponsor_that_cannot_read_the_feed_looks_healthy`. `tidewire: a_sponsor_is_unready_while_no_node_shows_it_the_network_and_endorses_all_the_same` has the way out.
