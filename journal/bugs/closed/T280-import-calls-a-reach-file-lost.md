# T280: an import called a `.reach` file lost transactions

- **State:** fixed.
- **Found by:** testing of the operator's tools.
- **How it showed:** After a bad sector that had passed, all payments arrived, and yet the status was 3. So a retirement never ended.
- **Cause:** Any name that contains `.segment` or `.quarantined` must hold records, so that a renamed copy is not overlooked. That of a `.reach` does.
- **Fix:** A name that ends in `.reach` is left out.
- **Test:** The case `import_calls_a_reach_file_lost_payments`.
- **Cost:** None. The counts that an import prints are still of records, so one that is also in quarantine counts twice.
