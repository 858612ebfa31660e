# W314: `submit` paid garbage if a byte order mark came by itself

- **State:** fixed.
- **Found by:** testing of the clients.
- **How it showed:** Two lines of UTF-16 became five payments, with status 0.
- **Cause:** The decoder was left out if the first read gave under three bytes.
- **Fix:** It is left out only if the first byte cannot begin a mark.
- **Test:** The case `mark_that_comes_alone_makes_submit_pay_garbage`; `wide_text_is_decoded_or_refused`, which cuts its inputs at every byte.
- **Cost:** None known.
