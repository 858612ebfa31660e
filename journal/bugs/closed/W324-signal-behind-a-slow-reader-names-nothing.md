# W324: Behind a slow reader, a signal ended `submit` without naming what it had paid

- **State:** fixed. It was left of [W316](W316-unnamed-at-a-signal.md).
- **Found by:** testing of the clients' fixes.
- **How it showed:** Of 3,001 payments, 2,305 were named nowhere.
- **Cause:** Printing was blocked on standard output, and the end of the grace killed the process without a word.
- **Fix:** `submit` keeps each ID until its answer is flushed. When the grace runs out it names those on standard error, with their lines.
- **Test:** The case `signal_behind_a_slow_reader_names_nothing`.
- **Cost:** Up to one more second. An ID can be on both outputs. If standard error is blocked too, nothing can be named.
