# W165: a child whose stamp had grown too old got `missing_parents`, and not `clock`

- **State:** fixed. The fix of [T18](T18-child-grows-old-while-it-waits.md) had caused it.
- **Found by:** reading the contract against the code.
- **How it showed:** The answer named a parent that the node held by then. The contract puts `clock` first.
- **Cause:** The protocol gives that verdict so that a node that has not caught up need not say `busy`. It was passed on by any node.
- **Fix:** A node that has caught up, and had when the child came, looks it up once more and says `clock`. Any other still says `missing_parents`, which denies nothing.
- **Test:** `a_child_whose_stamp_grows_too_old_in_its_wait_gets_clock_from_a_node_that_has_caught_up`. T18's cases pass unchanged.
- **Cost:** One look-up for each such child.
- **Attacked:** on real nodes; [the list of tests](../../testing.md) has the finds.
