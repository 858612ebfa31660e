# L87: an import said `Complete` though its reads had failed

- **State:** fixed.
- **Found by:** testing of the operator's tools, and testing of the store.
- **How it showed:** A killed node's disk began to fail during its import. The status was 0, and the successor lacked about 27,000 of 40,300 payments.
- **Cause:** `verify` read the files beside the pass that sent them. The sender's loss was dropped for any file of which `verify` said anything, even that it had a harmless torn end.
- **Fix:** There is one reading, which both sends and judges, by the code that a start and `verify` use (`survey.rs`). See [the balance](../../decisions/import-by-balance.md). A file of any other name that cannot be read is a flaw too, and one that cannot be opened no longer keeps the rest from being sent.
- **Test:** The cases `import_exits_0_though_reads_failed`, `import_says_complete_after_a_failed_read` and `import_search`; `a_torn_end_excuses_no_failed_read_whenever_the_failures_begin`, which begins an outage at every read.
- **Cost:** A failed read within a torn end gives status 3, since nothing shows that it is one.
- **Wrong guesses:** The search's first two kinds of fault, reads that fail at random from some moment on and a sector that fades, found nothing in over 300 seeds of `16d6c9c3`. In small pools `verify` met them too. Failures that last for only a few reads found it, in one of 160 seeds (147).
