# T2042: no peer vouches alone after a clean stop under load

- **State:** fixed.
- **Found by:** a test of the fixes to the data folder.
- **How it showed:** After damage to the last record, a node and its peers gave no digest unless every former peer came back.
- **Cause:** It came with the cure of W2032. Under load the usual comparisons never confirm the log's end, and the handover's verdict was not used.
- **Fix:** A peer that the handover has confirmed is confirmed to the end.
- **Test:** The case `damage_after_a_clean_stop_under_load_refuses`, and its form with discovery.
