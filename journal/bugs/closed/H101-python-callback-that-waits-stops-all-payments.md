# H101: One callback that waited stopped all of a Python gateway's payments

- **State:** fixed.
- **Found by:** testing of the clients.
- **How it showed:** A later payment had no result after 15 s, with a patience of 2.
- **Cause:** Callbacks ran on the only sending thread.
- **Fix:** They run in order on a thread of their own, and count among the 20,000 that may be under way.
- **Test:** The case `python_callback_that_waits_stops_all_payments`.
- **Other options:** To raise in a callback that waits would only turn the hang into a failed payment.
- **Cost:** A second thread.
