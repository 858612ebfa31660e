# W31: a stream `from=MS` skipped if the clock was set back before its first line

- **State:** fixed.
- **How it showed:** A stream was opened from a time that had come, with nothing admitted since. The clock was set back by 30 s, and the next payment was left out.
- **Cause:** Until its first line, the feed compared each admission's time with `MS`, as it must if that is in the future. [W15](W15-from-ms.md) had mended only the search.
- **Fix:** If the time has come when the request does, all that is admitted afterwards is given.
- **Test:** `a_stream_from_a_time_that_has_come_skips_nothing_if_the_clock_is_then_set_back`.
- **Cost:** None. A time that was in the future at the request still starts with the first admission that the clock puts at that time or later.
- **Attacked:** By reading, with clocks ahead and behind, and resumed cursors. Nothing was found.
