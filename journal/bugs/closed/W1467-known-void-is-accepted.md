# W1467: a node without room for a void accepted that grant's payments

- **State:** fixed.
- **Found by:** a test of networks with an owner, as part of [H923](../open/H923-no-room-for-a-void.md).
- **How it showed:** A node with 1,024 voids heard of another, and answered `accepted` to a payment that was void everywhere else.
- **Cause:** It dropped the evidence, and kept only the range of its stamps.
- **Fix:** It [keeps up to 4,096 more](../../decisions/keeping-evidence.md), passes each on when it is news, and answers `void` to its clients.
- **Test:** The case `void_does_not_reach_a_node_without_room`, which was expected to fail.
