# W1304: payments that a full disk never took are denied after a restart

- **Kind:** Wrong answers
- **Summary:** If a node serves a peer's payments just as its disk fills, that peer goes for good, and the node is then restarted, it denies them, though it was stopped cleanly.
- **State:** open. Release 0.3.0 has it too. No fix has been built yet.
- **Found by:** following a lead from the test of receipts on a full disk.
- **How it showed:** On 0.3.0, the node serves 20 payments that it has not written. Their holder dies, and the node stops with a warning that it could not write the last that it was sent. Within 35 s of its next start, it and its new peer call all 20 absent and give a digest. That is so whether or not the disk has room again.
  Such a burst now has a [preview](../closed/W1302-pushed-burst-is-denied.md), and its holder's gap stays in the record. A single payment is still denied.
- **Cause:** The store notices a full disk only at its next write, and keeps what it has admitted until then in memory. Their holder was covered, so it left no gap. The promises except this after a crash, but not after a stop.
- **To try:** While the disk is unwritable, add the unsynced IDs to the saved names, in `DiskPool::complete`. The record has room on a full disk, a start drops the names that the pool holds, and the others end when they arrive.
- **Test:** The case `unwritten_payments_are_denied_after_a_stop` is expected to fail.
