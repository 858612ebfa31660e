# T38: a stop took 16 s if the disk hung

- **Kind:** Stops, warnings and costs
- **Summary:** A stop can last until 15 s after the disk began to hang, and 16 s if the log hangs, where 5 are promised.
- **State:** fixed if nothing that bears on an answer is unwritten, or if the disk has hung for 10 s before the signal, and otherwise open. It is what is left of [H29](../closed/H29-stop-while-the-disk-hangs.md), before which such a stop never ended.
- **What you may still see:** With a disk or a log that is only slow, a stop can take up to as long as with one that hangs.
- **How it showed:** A node whose last save cannot end is still running 6 s after SIGTERM, and exits with status 0 after 16. A stop is to take 5 s.
- **Cause:** Handing on may take all of those 5 s, and the last saves come after it. Nothing tells a disk that hangs from one that is slow, so the node waited 10 s more, and 1 s for its log, whatever was left to do.
- **Fix:** From 5.25 s on it ends as soon as its clients have had their last call, all that it has admitted is written, and no change to `state` that bears on an answer is unsaved (`node/src/state/unsaved.rs`).
  Those are saved as they change, also during the handover. So it no longer waits for the address book, the time, a read or a sync.
- **Test:** `and_should_do_so_in_time`, in the clients' `folders.rs`.
- **Cost:** Such a stop can leave an older address book and time, and what was never confirmed may be written but not synced. A crash leaves the same.
- **Attacked:** At first the log got only 0.25 s. With one that stalled for 7 s, a node that held the only copy of a payment then ended with status 0 and no warning. Now the log gets all the time that is left (`one_whose_log_is_only_slow_does_not_end_before_it_has_warned`).
  `and_should_do_so_in_time` passed 60 times of 60, thirty at once on three cores with 45 busy loops and two writers that synced.
- **Attacked again:** 18 real nodes were stopped under load, half of them with a peer, while their syncs, renames or writes took 0.5 to 60 s. Each ended with status 0 within 15 s, some in the middle of a save, and started again with all that it had accepted.
  None held a payment whose client had no answer, and each all-clear was true. In 15 more the log stalled, and the disk too in ten. The warning came after stalls of up to 15 s. With a longer one the node ended after 16 s with neither warning nor all-clear.

## Still open

If one of those is unwritten, as under load on a disk that hangs altogether, the stop lasts until 15 s after the hang began. It takes 15 s if the signal comes during a start that hangs. With a log that hangs it takes 16 s.
At 5 s that disk looks just like one that will finish at 6. Ending then could have the next run deny what a peer had sent or shown, and a wrong answer is worse than a late stop.

- **Second fix:** The 15 s used to run from the signal. The node now times each write, so they run from the start of the one that hangs. An operator who stops a node because its disk hangs so gets the stop in 5.25 s
  (`whatever_is_unsaved_if_the_disk_has_hung_for_ten_seconds_before`). A disk that returns after over 15 s may now miss a save that it would have got.
- **Considered, and not tried:** A mark at the signal, for the next run to treat its debts as forgotten. A hung disk would not take it, and after a slow one the node would [refuse digests for a lifetime](../closed/T33-unproven-for-a-lifetime.md).
- **Test:** `even_if_it_has_yet_to_record_that_it_has_had_a_peer` is expected to fail.
