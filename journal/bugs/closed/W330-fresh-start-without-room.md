# W330: starting afresh failed halfway on a disk of the runbook's own size

- **State:** fixed.
- **Found by:** testing of the operator's tools.
- **How it showed:** On a disk that the pool filled to 60%, the import ended with "the node stays busy". A lone node then gave 404 for accepted payments, and a digest of 43,000 of 51,000.
- **Cause:** The old pool is set aside on the same disk. The first step checked the right to import, and not the room.
- **Fix:** The procedure ends before it stops the node, unless the disk has room for the pool and a tenth more. The runbook says what to do then.
- **Test:** `a_pool_is_not_set_aside_on_a_disk_that_has_no_room_for_a_second`, and the case `fresh_start_on_a_half_full_disk`.
- **Not built:** To import and remove one segment at a time. A single file does not show that another is missing, so a loss would pass for success.
- **Cost:** Such a node has to be retired into another instead.
