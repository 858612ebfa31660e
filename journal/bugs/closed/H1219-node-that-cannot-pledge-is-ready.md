# H1219: a node that could not write its pledge was ready, and refused everybody

- **State:** fixed.
- **Found by:** a test of the operator's tools.
- **How it showed:** Every submission got `busy`, while `/readyz` was 200 and `tidewire_busy` 0.
- **Cause:** Only the OK's own write noticed.
- **Fix:** It counts as a disk that takes no writes. Clients are then refused before anything is stored.
- **Test:** The case `node_that_cannot_pledge_is_ready_and_refuses_all`.
