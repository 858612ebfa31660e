# T290: a slow bad sector in quarantine kept a node unready

- **State:** fixed. The fix of [W352](../closed/W352-ready-while-reads-hang.md) caused it.
- **Found by:** testing of the fixes for the log and for mending.
- **How it showed:** `/readyz` was 503 at half of the looks, while every GET gave 200.
- **Cause:** The compactor's retries counted as reads that hang.
- **Fix:** That thread's reads do not count.
- **Cost:** A disk that hangs shows only once a client or a peer wants something of it.
- **Test:** The case `slow_bad_sector_in_quarantine_keeps_a_node_unready`.
