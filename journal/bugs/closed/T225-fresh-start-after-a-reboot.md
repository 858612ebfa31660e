# T225: starting afresh failed after a reboot

- **State:** fixed.
- **Found by:** the attack on the fixes for import.
- **How it showed:** With right clocks and three peers: `43 are too old for the node, but alive by this folder's own time`. The same command passed 15 s later.
- **Cause:** A regression of the fix for [L89](L89-import-calls-living-payments-expired.md). The `state` beside the pool was read once, before the running node had counted its downtime.
- **Fix:** If a node runs on that data folder and knows of peers, the import reads `state` again for up to 30 s.
- **Test:** The case `fresh_start_after_a_reboot_is_refused`.
- **Cost:** Such an import can take 30 s more.
- **Not built:** To let peers overrule the folder. Payments that were accepted by a clock that was behind would then be given up.
