# N1418: a bridge logged some payments that it left behind in other words than the manual's

- **State:** fixed.
- **Found by:** a second test of the clients and connectors.
- **How it showed:** A search for `not carried to` missed those that the node's rule refuses, or that are beyond the legacy limits. The other way, the child of a payment beyond those limits was not logged at all.
- **Cause:** They had a line of their own, and the bridge did not remember what it had passed over on Tidewire.
- **Fix:** They go through the same function as the others, and descendants are named in both directions.
- **Test:** The cases `bridge_leaves_a_payment_behind_in_other_words` and `bridge_does_not_name_the_child_of_what_it_left_on_tidewire`.
