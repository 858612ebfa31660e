# W182: `--no-follow` ends with status 0 at a cut-off node of 0.1.0

- **State:** open.
- **Found by:** the attack on the fixes of the clients. It is older than those.
- **How it showed:** `ledger.py` booked 0 of 50 and said nothing, though its second node had all. `watch` does the same.
- **Cause:** They go by a page's `partial`, which 0.1.0 sets only after a restart, and do not ask its `/readyz` before they end.
- **Tried:** Nothing yet.
- **Test:** The case `ledger_ends_content_at_a_cut_off_old_node` is expected to fail.
