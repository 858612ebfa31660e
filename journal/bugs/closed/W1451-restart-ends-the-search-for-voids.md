# W1451: a restart during the search for a lost `voids` file forgot the void

- **State:** fixed.
- **Found by:** a test of networks with an owner.
- **How it showed:** A lone node that was killed while it searched its pool held the revocation afterwards, and accepted the revoked sponsor's payments.
- **Cause:** The node wrote an empty file at once, and a start that finds a file searches only the last three minutes.
- **Fix:** The file says from which timestamp on the pool is unsearched, until no slice waits for an audit. That also covers the three minutes, through a second crash. A slice that an audit cannot read used to count as searched, and is now tried again each second.
- **Test:** The case `restart_forgets_a_void_that_was_being_searched_for`. It needs the package `cryptography`.
