# W2031: a second loss at a quiet node keeps the first one's replicas

- **State:** fixed.
- **Found by:** a test of the core's promises.
- **How it showed:** Two segments were cut short, with no admission between. A peer that had had only the first vouched for both.
- **Cause:** A loss was known by where the log ended when it was found, which was the same.
- **Fix:** It is known by where the loss ends too.
- **Test:** The case `second_loss_at_a_quiet_node_keeps_the_first_ones_replicas`.
