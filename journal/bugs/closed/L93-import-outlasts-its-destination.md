# L93: an import went on at a node that had come back empty

- **State:** fixed.
- **Found by:** drawing up [the balance](../../decisions/import-by-balance.md).
- **How it showed:** The node was restarted without its pool between two batches. The status was 0, and it lacked the first.
- **Cause:** Each batch was answered for by whoever listened at that address.
- **Fix:** At the end the node must have the same key, and an uptime that has kept pace.
- **Test:** The case `import_outlasts_its_destination`.
- **Cost:** An import during any restart must be run again.
