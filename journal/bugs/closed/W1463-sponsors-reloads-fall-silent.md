# W1463: a sponsor's sixth reload in a minute logged nothing

- **State:** fixed.
- **Found by:** a trial of a network with an owner, as a new user.
- **How it showed:** The mistake was never named, and a customer that was to be removed stayed.
- **Cause:** Only the node's answers to a reload were exempt from the log's quota.
- **Fix:** The sponsor's have the same target.
- **Test:** The case `sponsors_sixth_failed_reload_says_nothing`.
