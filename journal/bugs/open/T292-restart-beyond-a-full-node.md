# T292: a clean restart at either end of a circuit can end denials

- **State:** open. The fix of [W344](../closed/W344-backlog-beyond-two-full-nodes.md) caused it, and stays, since that was a wrong answer.
- **Found by:** testing of the fixes of denials.
- **How it showed:** With every node up and equal pools, both went on refusing.
- **Cause:** A circuit's debt belongs to nobody. A restart changes its way or drops that from the saved debt, so covering the same holder again does not settle it.
- **What is left:** To save the way, and name it by something that outlasts a restart. Nothing has been tried.
- **Test:** The case `restart_beyond_a_full_node_ends_denials` is expected to fail.
