# T71: beside a peer with a slow disk, a stop gets no all-clear

- **State:** fixed. It came with the fix of [L54](bug-L54-reading-stands-for-later-records.md).
- **Found by:** the attack on the fix of L54.
- **How it showed:** A peer that read 40 MB/s had not promised to keep the pool when the stop's 4 s were over.
- **Cause:** The older segments were read first, with 750 ms of their own, and one that was begun was finished.
- **Fix:** The newest are read first, and the older ones only in what is left of the 750 ms.
- **Test:** The case `slow_disk_gives_no_all_clear`. It depends on the machine's speed, so CI does not run it.
- **Cost:** Up to 750 ms and one segment's reading now lie between that of the newest records and the promise.
