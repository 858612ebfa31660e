# H48: readers of pages on slow lines had each other hung up on

- **State:** fixed. It was H11 again, for answers.
- **Found by:** testing of the API.
- **How it showed:** Fourteen readers at 1 Mbit/s each got 15 pages in a minute, and had 230 broken off.
- **Cause:** Eight pages filled the memory for answers. The next request then took the room of the oldest, however steadily that was being read.
- **Fix:** A page or a chunk takes at most an eighth of the memory that is free, and a reader's second of grace runs from when it last took something. One that has taken nothing for 30 s gives way once half is lent, so that it cannot keep others' pages small.
- **Test:** `thirty_slow_readers_share_the_memory_and_only_one_that_stalls_for_long_is_hung_up_on`, and the case `readers_of_pages_hang_up_on_each_other`.
- **Cost:** Pages are shorter while many slow readers are served.
