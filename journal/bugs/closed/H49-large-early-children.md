# H49: a few large early children have every other client's early child refused

- **State:** fixed.
- **Found by:** testing of the API.
- **How it showed:** While 420 children of 64 kB waited, 92 to 94 of 100 batches of a child and its parent got `busy` for the child.
- **Cause:** There were two limits. The driver cut the largest batch short, but did not count bodies, and left the children in the protocol. The protocol counted bodies, and refused the newcomer.
- **Fix:** The driver counts the bodies too, and withdraws the children of a batch that it cuts short. It keeps room for one more batch, so the protocol's limit is never met.
- **Test:** `node: large_early_children_give_way_to_a_small_one`, and the case `few_large_early_children_keep_all_others_out`.
- **Cost:** Early children may take 30 MiB, where it was 24. Memory still bounds them: beyond 25 MiB the largest batch is told `busy`, which with large children is long before 32,000 are waiting.
