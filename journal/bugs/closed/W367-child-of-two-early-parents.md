# W367: a restarted bridge doubled a child of two parents that were dated ahead

- **State:** fixed.
- **Found by:** testing of the clients and connectors.
- **How it showed:** One parent was ten minutes ahead, and the other over an hour. After a restart the pool had two transactions for the child, and for its descendants. `16d6c9c3` has it.
- **Cause:** The child had inherited the first parent's stamp. A bridge trusted a stamp so far ahead only if it was no later than the payment's own time, and so wrapped the child again, now with both.
- **Fix:** A stamp that is no later than that of a trusted parent counts too.
- **Test:** The case `restarted_bridge_doubles_a_child_of_two_early_parents`.
- **Cost:** None.
