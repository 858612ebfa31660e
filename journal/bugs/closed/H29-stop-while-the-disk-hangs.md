# H29: SIGTERM did not stop a node whose disk hung

- **State:** fixed.
- **How it showed:** With reads that neither ended nor failed, a node was still running 40 s after SIGTERM. So it was with a file beside the pool that could not be opened.
- **Cause:** Handing on has a time limit, but the stop then waits for every thread, and for its last saves.
- **Fix:** A thread of its own listens for the signal. After 15 s it has another thread warn, and a second later ends the process with status 0. To the folder that is a crash.
- **Test:** `a_node_whose_disk_hangs_stops_all_the_same`, and `so_does_one_whose_log_hangs`.
- **Cost:** A thread. Such a stop [can still take 15 s and not 5](../open/T38-stop-on-a-hung-disk-is-late.md), so that a disk that is only slow still gets to save the debts. One that is slower still loses what a crash would, as does a recovery that goes on for so long after the signal.
- **Not covered:** `Node::stop`, in a program that embeds a node, still waits. And the kernel lets no process end while a thread is in an uninterruptible wait.
- **Attacked:** With a log that hangs too. The warning then held up the end, which is mended. By reading: handing on is over 5 s after the signal, the warning lacks the words that scripts look for, and an all-clear that comes before it is about the peers' disks, and so stays true.
