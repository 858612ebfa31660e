# W188: `watch --from` dropped a time's offset, and skipped hours of payments

- **State:** fixed.
- **Found by:** testing of the clients.
- **How it showed:** With `--from 2027-01-04T22:22:39.817+02:00` it started two hours late, gave none of 100 payments, and ended with status 0.
- **Cause:** After a fraction of a second, the library that reads the time takes any `+hh:mm` for `+00:00`.
- **Fix:** The command reads the offset itself, and applies it. Any other ending is refused.
- **Test:** The case `from_drops_the_time_zone`; `tidewire: a_times_offset_is_applied_or_refused`.
- **Cost:** None.
- **Attacked:** The fix was attacked on real nodes. [The list of tests](../../testing.md) has the finds.
