# T401: a listener that advertises a name with both kinds of address asked to be dialled at the second

- **State:** fixed.
- **Found by:** `a_listener_that_advertises_a_closed_port_says_so`, once `localhost` stood for `::1` too.
- **How it showed:** A listener on IPv4 with one peer did not learn within a minute that it could be reached.
- **Cause:** The request was counted before the name had been looked up, so the first went to the second address. A peer dials back too seldom for the next to follow soon.
- **Fix:** The first request names the first address, which is of IPv4 if any is. A listener on IPv6 alone with such a name still needs a second request.
