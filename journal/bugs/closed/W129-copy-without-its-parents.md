# W129: a copy from another history was taken in without its parents

- **State:** fixed. It was left of [L57](L57-oks-inside-a-copy.md).
- **Found by:** testing of the operator's tools.
- **How it showed:** A segment with a chain was copied over the active one. The node wrote five payments over its start, and was killed. It then listed the rest of the chain, and confirmed a new child, which reached no peer.
- **Cause:** The start took what followed its own records for the unsynced end of its log. It had no record of a gap yet, so nothing checked the parents.
- **Fix:** The gap is recorded before anything is written into a file whose size is not the writer's.
- **Test:** The case `copy_leaves_children_without_parent`; the store's `and_the_rest_of_that_copy_does_not_pass_for_having_its_parents`.
- **Cost:** None. `verify` still does not look for parents.
