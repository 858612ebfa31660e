# W360: with an admin token in its settings, `watch --from now` skipped payments

- **State:** fixed. The fix of [T282](T282-watch-lacks-the-admin-token.md) caused it, and has been undone.
- **Found by:** testing of the fixes for the log and for mending.
- **How it showed:** After a proxy's outage of 3 s, 20 of 20 payments were skipped without a word. A slow start also shortened the patience for good.
- **Cause:** It asked whether the node wants a token before it made the follower.
- **Fix:** It no longer asks.
- **Test:** The case `watch_with_an_admin_token_skips_from_now`.
