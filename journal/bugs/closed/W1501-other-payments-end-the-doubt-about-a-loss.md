# W1501: other payments of a slice end the doubt about a loss

- **State:** fixed.
- **Found by:** a test of the core.
- **How it showed:** A node lost a sealed segment with 100 only copies, and refused to deny them. Then 100 others came with the same stamp, and it and its peer gave 404.
- **Cause:** Without an index the store knew only how many each slice had lost, and any admission counted. That count was made to keep room, and since W471 answers rested on it.
- **Fix:** The count only keeps room. The doubt ends once the slice has the digest that it had when the segment was sealed, or by a replica. See [the decision](../../decisions/losses-without-ids.md).
- **Test:** The case `other_payments_of_a_slice_end_the_doubt_about_a_loss`, and `others_in_its_slices_do_not_end_a_loss_but_the_same_transactions_do`.
- **Cost:** 8 B more in `shares-*` for each slice of a segment.
