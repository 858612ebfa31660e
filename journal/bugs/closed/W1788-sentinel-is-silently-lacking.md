# W1788: under some limits, a killed program named no payment

- **State:** fixed. No release has had it. It came with [the sentinel's file](../../decisions/speed-of-the-clients.md).
- **Found by:** a test of that change.
- **How it showed:** None of 600 payments was named: in Python under a limit of 10 MB on files, or after it had no free file at its first payment, and in Node.js without leave to write files.
- **Cause:** The file could not be made, and the packages then did without a sentinel for good.
- **Fix:** Python keeps the file within that limit, and tries again after a shortage. Node.js sends each change down the pipe if it can make no file.
- **Test:** The case `sentinel_is_silently_lacking`.
- **Cost:** Under a limit on the size of files, only one payment is named for every 83 bytes of it, and none below 21 kB.
