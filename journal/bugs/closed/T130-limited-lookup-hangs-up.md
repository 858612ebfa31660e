# T130: a 429 ends a connection without saying so

- **State:** fixed.
- **Found by:** sending lookups on one connection, beyond a customer's `reads-per-second`.
- **How it showed:** After a 429, the client's next request got no answer.
- **Cause:** The refusal comes before the body is read, so the connection cannot be used again. Unlike a 401 or a 403, it lacked `Connection: close`.
- **Fix:** It has that header.
- **Test:** the case `limited_lookup_hangs_up_unannounced`, which failed before.
