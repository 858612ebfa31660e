# L18: a stop's all-clear overlooked a file that had just been put back

- **State:** fixed.
- **How it showed:** A missing segment with the only copies of 100 accepted payments was renamed back into `pool`, as the runbook says, and the node was stopped at once.
  It logged that its pool "may be removed", and with the pool all 100 went. So they did after "this node holds nothing". Stopped 7 s later, it lost none.
- **Cause:** Only the compactor's look at the folder, once in 5 s, finds a file that has come back. The all-clear rests on the last such look.
- **Fix:** The stop looks once more. If it finds a file that the store has not read, it gives no all-clear, and the next start salvages that.
- **Test:** The case `all_clear_overlooks_a_returned_file`, and the store's `a_file_that_has_just_come_back_is_told_of_at_once`. The audit's `restored` can meet it too.
- **Cost:** One `open` for each segment at a stop.
- **Attacked:** by reading, and with a look at the folder in every round of the compactor, among random pauses of all threads. It held.
