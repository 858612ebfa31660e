# W123: a node that is stopping gives receipts for what it no longer admits

- **State:** fixed. It came with the fix of [L48](L48-all-clear-omits-latecomers.md).
- **Found by:** reading, during the fix of W114. It was shown in a story, and not on real nodes.
- **How it showed:** A payment that was announced to a stopping node, and not pushed, was confirmed and not kept.
- **Cause:** The body passed for seen, so the announcement's checksum came out, and that earned the receipt.
- **Fix:** What a stopping node does not admit goes the way of any body that is dropped.
- **Test:** `protocol: a_node_that_is_stopping_gives_no_receipt_for_what_it_no_longer_admits`.
- **Cost:** None.
