# W1450: a revocation that got `clock` voided the grant on every node

- **State:** fixed.
- **Found by:** a test of a node at its limits.
- **How it showed:** A revocation that was printed for another day was answered 422, and was in force at the node and its peer at once.
- **Cause:** The warden took every submitted revocation before its verdict, so that one at a full node would act.
- **Fix:** It takes them when the turn's verdicts are in, and leaves out those that got `clock` or `invalid`. One that gets `busy` still acts.
- **Test:** The case `revocation_that_is_refused_voids_the_grant`.
