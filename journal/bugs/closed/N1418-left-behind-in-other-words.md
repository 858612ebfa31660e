# N1418: a bridge logged some payments that it left behind in other words than the manual's

- **State:** fixed.
- **Found by:** a second test of the clients and connectors.
- **How it showed:** A search for `not carried to` missed those that the node's rule refuses, or that are beyond the legacy limits.
- **Cause:** They had a line of their own.
- **Fix:** They go through the same function as the others.
- **Test:** The case `bridge_leaves_a_payment_behind_in_other_words`.
