# T275: a new `Submitter` gave up at once if its node was restarting

- **State:** fixed.
- **Found by:** testing of the clients and connectors.
- **How it showed:** `Unavailable` after 0.01 s, with a patience of 60 s. `submit` waited, and paid.
- **Cause:** The packages asked each node for the time just once.
- **Fix:** They ask for as long as the patience, unless they have an earlier reading to count on from.
- **Test:** The case `packages_give_up_at_once_if_the_first_status_fails`.
- **Cost:** A mistyped address takes the patience to fail, as it does with the command.
