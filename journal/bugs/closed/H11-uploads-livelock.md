# H11: honest uploads of large batches were hung up on for ever

- **State:** fixed.
- **How it showed:** 24 clients that each sent 4 MB at 8 Mbit/s were nearly all hung up on, and none heard `busy`.
- **Cause:** an upload's grace ran from its start, so when memory was short the node hung up on the one nearest its end.
- **Fix:** bytes that arrive renew the grace, at 64 kB for a second, so a trickle does not. If no upload has stalled, the one
  with the most still to come gives way. Either keeps its connection and is told `busy`. The 24 now get 50 batches in within
  30 s, and 106 times `busy`.
- **Test:** `uploads_that_do_not_fit_together_are_all_answered_and_some_get_in`, and the limiter's own tests.
- **Cost:** a client that is let in can hold the memory more cheaply against large uploads, by keeping to that pace. It
  cannot keep out one with less to send than it has left.
- **Attacked:** an upload whose connection ends early, as a proxy's may, was told `invalid`, which is final. It is now told
  `busy`: `an_upload_that_is_cut_short_may_be_sent_again`.
- **Attacked again:** Held. Uploads were cut at 68 places, with a length and in chunks, and each got a 503.
