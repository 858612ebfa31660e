# W2047: a digest skips a resting peer that holds more

- **State:** fixed.
- **Found by:** a test of the cures for slow nodes and common starts.
- **How it showed:** A resting node had time again, pulled a payment from its only dialler, and said `accepted` to a repeat. Four linked listeners gave digests without it.
- **Cause:** A check had no leg at all for a peer that was excused, though even a stranger is heard if it replies in time.
- **Fix:** That exception is deleted.
- **Test:** The case `digest_skips_a_resting_peer_that_holds_more`.
- **Cost:** A digest can wait a second for a slow peer.
