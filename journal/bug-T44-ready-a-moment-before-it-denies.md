# T44: a node is ready a moment before it says what is absent

- **State:** open. No answer is wrong, and no fix has been tried.
- **How it showed:** The audit's `wiped` asks a node for an absent ID, and offers it an old stamp, as soon as it is ready. One time in nine it got `not_ready` and `busy`, 0.2 s after the node had logged that it was ready.
  In ten more rounds with a closer watch, all three wiped nodes did so in three, and none in the others. It lasted for 0.04 to 0.4 s.
- **Cause:** Not traced. The status said `caught_up` and `partial` meanwhile, as it does for a node that is whole but has [unproven stamps](../docs/promises.md#what-ready-means).
- **Test:** `wiped` prints it as `open`, and fails if it lasts for 3 s.
