# W179: followers get no `overdue` when payments expire that their node knew it lacked

- **State:** open.
- **Found by:** the attack on [W167](bug-W167-checkpoint-of-a-cut-off-node.md).
- **How it showed:** A holder died while a node that has another peer was fetching its 3,000 payments. Followers had 112. They were told `partial` until those expired, and nothing after.
- **Cause:** Checkpoints are dated by whether the node has caught up, which ignores unproven stamps.
- **Tried:** Nothing. To date them by the first unproven stamp would also warn after each [T33](bug-T33-unproven-for-a-lifetime.md), where nothing is missing. A debt that expires unpaid could raise the warning instead.
- **Test:** The case `no_overdue_for_what_was_owed` is expected to fail.
