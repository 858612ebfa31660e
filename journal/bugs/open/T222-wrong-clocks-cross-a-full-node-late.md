# T222: payments from wallets with wrong clocks cross a full node late

- **State:** open.
- **Found by:** Testing of delivery.
- **How it showed:** At 3,000 tx/s with stamps up to 100 s out, p99 across one full node is 25 to 35 s. With right clocks it is 2.9 s.
- **Cause:** Only read. Circuits carry no flood, so a pass has to claim 3,000 slices that all keep gaining, oldest first.
- **Failed attempts:** An eager draft of the pacer ([the decision](../../decisions/pacing-by-pulls.md)) brought p99 to 9.9 s by refusing three quarters of the load on an idle line.
- **Not tried:** Pulling along a circuit in the holder's order of admission.
- **Test:** The case `wrong_clocks_cross_a_full_node_late` is expected to fail.
