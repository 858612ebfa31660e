# T38: a stop takes 16 s if the disk hangs

- **State:** open. It is what is left of [H29](bug-H29-stop-while-the-disk-hangs.md), before which such a stop never ended.
- **How it showed:** A node whose last save cannot end is still running 6 s after SIGTERM, and exits with status 0 after 16. A stop is to take 5 s.
- **Cause:** Handing on may take all of those 5 s, and the last saves come after it. Nothing tells a disk that hangs from one that is slow, so the node waits 10 s more, and 1 s for its log.
- **Why it is left:** A limit of 5 s would end a slow disk's last save of `debts.txt`, as a crash does. After its restart the node could then deny what a peer had shown it, and a wrong answer is worse than a late stop.
- **Not tried:** Giving up at 5 s on every file but that one. It would not help where the whole disk hangs.
- **Test:** `and_should_do_so_in_time`, in the clients' `folders.rs`, is expected to fail.
