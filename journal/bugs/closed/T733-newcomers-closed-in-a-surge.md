# T733: in a surge, new connections are closed unanswered

- **State:** fixed.
- **Found by:** a trial as a user.
- **How it showed:** Beside six chains with a late parent, 34,537 requests got no answer, 970 of them another client's. All were the first on their connections.
- **Cause:** A client that is short of processor time opens thousands of connections before it sends on any. Only 2,048 may be open that have shown no request, though 16,000 seats were free.
- **Fix:** For 10 s after 1,024 submissions were under way, new connections may borrow those seats. Strangers still may not. In the same run, no request then went unanswered.
- **Test:** `in_a_surge_newcomers_borrow_the_seats_of_waiters_but_strangers_do_not`.
