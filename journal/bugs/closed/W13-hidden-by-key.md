# W13: after a wrong clock, `key=` skipped a payment

- **State:** fixed.
- **How it showed:** A follower of a key, and a fresh listing of it, lacked a payment that a wrong clock had hidden for a while.
- **Cause:** A stream that had just gone back to the start, for what had been hidden, was at once skipped forward again. And a filter of keys that lacked the hidden payment was joined to a later one, and so lost the mark that said so.
- **Fix:** A stream that starts anew refuses that skip, filters are joined only if the mark survives, and the watcher sends all followers of keys to search for themselves when something comes back.
- **Test:** `node: waiting.rs`, the three tests of a wrong clock.
- **Cost:** None.
- **Attacked:** The refusal of the skip could be taken out with no test of a wrong clock failing. `a_stream_that_starts_anew_for_what_was_hidden_is_not_skipped_past_it` now does.
