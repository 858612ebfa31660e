# T110: a repeat got `busy` while its segment was rewritten

- **State:** fixed.
- **Found by:** The check of the promises, on seed 590918.
- **How it showed:** With no fault, a sound node said that its copy was damaged, for 13 and 46 of 589,000 repeats. 0.1.0 did not.
- **Cause:** Since L72's fix, a record counts as durable only if its segment's name leads to the open file. A rewrite renames the new file a few syncs before the catalog has it.
- **Fix:** A reading that fails waits for any such swap, and is made again if there has been one.
- **Test:** The case `repeat_is_busy_during_a_rewrite`, which CI does not run.
- **Cost:** Such an answer waits for those syncs.
- **Attacked:** Not yet. [The list of tests](../../testing.md) has the finds.
