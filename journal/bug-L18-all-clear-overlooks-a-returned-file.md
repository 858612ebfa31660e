# L18: a stop's all-clear overlooked a file that had just been put back

- **State:** open.
- **How it showed:** A missing segment with the only copies of 100 accepted payments was renamed back into `pool`, as the runbook says, and the node was stopped at once.
  It logged that its pool "may be removed", and with the pool all 100 went. So they did after "this node holds nothing". Stopped 7 s later, it lost none.
- **Cause:** Only the compactor's look at the folder, once in 5 s, finds a file that has come back. The all-clear rests on the last such look.
- **Fix:** None yet. The stop should look once more.
- **Test:** The case `all_clear_overlooks_a_returned_file`, which is expected to fail. The audit's `restored` can meet it too.
- **Failed attempts:** None has been made.
