# H103: `adopt` did not end while reads failed

- **State:** fixed.
- **Found by:** trying what the documents and the journal admitted.
- **How it showed:** It was still running after 45 s.
- **Cause:** It reads as a stream does, which waits for the disk without limit.
- **Fix:** After 20 s without progress it fails, having recorded nothing.
- **Test:** The case `adopt_never_ends_while_reads_fail`.
- **Cost:** None.
- **Left:** A single read that never returns still holds it.
