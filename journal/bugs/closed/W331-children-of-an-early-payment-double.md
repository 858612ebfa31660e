# W331: after a restart, bridges doubled the children of a payment dated over an hour ahead

- **State.** Fixed.
- **Found by.** Testing of the clients.
- **How it showed.** Both bridges passed it over. One restarted when it had become recent, and wrapped it. 15 of 20 children then became two transactions.
- **Cause.** The other bridge had forgotten the payment, and so ignored an envelope that was stamped so far ahead.
- **Fix.** A bridge remembers the time of what it passes over. Once another could wrap that payment, such an envelope counts, and until one comes its children wait for another bridge's to come first.
- **Test.** The case `restarted_bridge_doubles_children_of_a_payment_dated_an_hour_ahead`.
- **Cost.** Such children cross 15 to 30 s later.
