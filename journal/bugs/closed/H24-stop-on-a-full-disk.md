# H24: a stop on a full disk ended with status 1

- **State:** fixed.
- **How it showed:** SIGTERM gave status 1, where the contract says 0.
- **Cause:** What peers had last sent could not be written, and that counted as a failure of the disk.
- **Fix:** It is a warning, since none of it had been confirmed. A failed sync still gives status 1.
- **Test:** `a_full_disk_does_not_make_a_stop_fail`.
- **Cost:** None.
- **Attacked:** only by reading, which found no hole.
