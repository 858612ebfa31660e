# H85: after many faults at once, all nodes refuse 404s and digests

- **State:** open. Nothing is lost or denied. It most likely came with a fix between `4adbed13` and `02b1127b`.
- **Found by:** The audit's `tumult`.
- **How it showed:** Eight nodes with two outbound links were struck three at a time, by bad disks, wrong clocks, cuts, stops and wipes, among late stamps. Two minutes after the last fault all were linked and refused every 404 and whole digest, and some were not ready. `a0269a96` failed four runs of seven. `9969ad98` passed three of three, and `4adbed13` four of four.
- **Cause:** Not known. In two failed runs, a node still had a debt with samples, and others had debts for peers whose clocks had been ahead. Whether it ends before those stamps expire is not known.
- **Tried:** Ending [W199's](bug-W199-unreadable-holder-settles-its-debt.md) wait after 30 s in every case. The trial still failed, as it does on `02b1127b`, which lacks that fix, so the change was not kept. The fixes that may have caused it were not undone, since they end wrong 404s, and which one it is is not known.
- **Test:** That trial, which CI does not run. [The runbook](../docs/runbook.md) says how to give up debts, which was not tried here.
