# W15: `from=MS` skipped after the clock had been behind

- **State:** fixed.
- **How it showed:** With the clock a minute behind for 20 s, a stream from an earlier time left out what was admitted before the setback.
- **Cause:** The search bisected times that were not in order. `api.md` and a test allowed that.
- **Fix:** Each segment's latest time, and whether its times are in order, are kept in its `.count` file. The search takes the first segment that is late enough, and bisects only one that is in order. The document and the test now demand that.
- **Test:** `store: seek.rs`.
- **Cost:** 13 bytes in each `.count` file, which earlier releases ignore. In a folder of 0.1.0, the first search of each run reads the old segments through, until they have expired.
- **Attacked:** No test failed if a segment with falling times was bisected, since all were too small. `a_large_segment_whose_times_fall_is_not_bisected` now does.
