# W107: `relayed: true` for payments that the peer dropped in the middle of a push

- **State:** fixed. It is the twin of [W81](W81-receipt-for-a-body-left-out.md).
- **Found by:** testing of the core.
- **How it showed:** With no fault. The only peer filled during a push of 60 large payments, and got room by expiry before its end. All were called relayed, and it lacked 16 to 30.
- **Cause:** A push may be several messages, and the receipt went by the last alone. It also went by whether the pool had room, and not by what it had kept. So a peer whose disk could not be read gave receipts too.
- **Fix:** A receipt is given only if each body since the last was kept, also in an answer to a request. One that was dropped no longer passes for seen.
- **Test:** `protocol: a_push_of_which_a_part_was_dropped_gets_no_receipt` and `a_peer_that_cannot_read_its_disk_gives_no_receipt_for_what_it_drops`, and the case `relayed_true_for_what_a_full_peer_dropped`.
- **Cost:** The flood's pushes are not marked where they end. So after dropping one of those, a node withholds one receipt that it could have given. A receiver of 0.1.0 still has the bug.
