# W17: over HTTP/1.0, a listing that was broken off looked whole

- **State:** fixed.
- **How it showed:** after damage or a stop, a client got 200, whole lines and a clean end, but not all that the node held.
- **Cause:** HTTP/1.0 has no chunks, so only the close ends such an answer, and the node closed gracefully in any case.
- **Fix:** before the first byte of such an answer the socket is set to reset when closed, and that is undone only once all
  is written. The kernel so resets it after a kill too.
- **Test:** `over_http_1_0_a_listing_that_is_broken_off_ends_in_a_reset`.
- **Cost:** none.
- **Attacked:** a kill and a stop in the middle of a listing, with and without keep-alive and a closed side. All eight ended in
  a reset, and the four whole ones cleanly. The test fails without the fix.
