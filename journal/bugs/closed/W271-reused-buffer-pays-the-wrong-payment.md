# W271: A reused buffer made TypeScript confirm payments that it never sent

- **State:** fixed.
- **Found by:** testing of the clients.
- **How it showed:** Three payments were confirmed, and the node held only the last.
- **Cause:** The payload was copied after an `await`.
- **Fix:** `submit`, `wrap`, `submitTransaction`, `Transaction.parse`, `lookUp` and `Follower` copy their arguments at the call. Python's `Transaction` copies a buffer too.
- **Test:** The case `reused_buffer_pays_the_wrong_payment`.
- **Cost:** One more copy of each payment, and one more hash in `submitTransaction`.
