# W2078: a killed Node.js program named no payment if `/dev/shm` was full

- **State:** fixed. No release has had it. It is the rest of W1788.
- **Found by:** a test of the clients and the API.
- **How it showed:** None of 600 payments was named if `/dev/shm` was full, or if files had been short at the first payment.
- **Cause:** An empty file can be made on a full volume, and each later error was swallowed. A failed start was never tried again.
- **Fix:** The package keeps the IDs itself. When a write fails, it gives them all to a new sentinel: in the temporary folder, or else down a pipe. The old one ends only after that. After a shortage of files, memory or processes, it tries again, [at a falling rate](T2084-sentinel-is-started-for-each-payment.md).
- **Test:** The case `typescript_sentinel_is_silently_lacking`.
- **Cost:** A kill between those two steps names payments twice.
