# W369: an import called a folder complete whose pool had vanished

- **State:** fixed.
- **Found by:** testing of the operator's tools.
- **How it showed:** A node had come up without its pool's volume, and left `pool-has-vanished`. `verify` said "Sound", and the runbook's retirement said "Complete" with status 0. The successor then denied an accepted payment.
- **Cause:** Only a start read that mark.
- **Fix:** Both commands list it, and the import exits with 3. It still sends all that the folder has. An import of `pool` alone says nothing of the folder around it, and is unchanged.
- **Test:** The case `retiring_overlooks_a_vanished_pool`.
- **Cost:** They go by no clock there. So the operator has to remove the mark even if all in that pool has expired, as their message says.
- **Not done:** `tidewire status` and the metrics do not show the mark. Each start warns of it.
- **It made a bug:** [W375](W375-verify-calls-a-new-pool-damaged.md).
