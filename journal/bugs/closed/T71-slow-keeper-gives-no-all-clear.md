# T71: beside a peer with a slow disk, a stop gets no all-clear

- **State:** fixed. It came with the fix of [L54](L54-reading-stands-for-later-records.md).
- **Found by:** the attack on the fix of L54.
- **How it showed:** A peer that read 40 MB/s had not promised to keep the pool when the stop's 4 s were over.
- **Cause:** The older segments were read first, with 750 ms of their own, and one that was begun was finished.
- **Fix:** There is one reading, on up to four threads. A disk that is too slow even so [gives no promise](T77-large-pool-gets-no-all-clear.md), since [nothing unread is promised](L24-promise-of-unread-damage.md).
- **Test:** The case `slow_disk_gives_no_all_clear`. It depends on the machine's speed, so CI does not run it. It runs the store's `a_read_that_takes_its_time_does_not_hold_up_the_others`.
- **Cost:** Three more threads while a pool of over 48 MiB is read.
