# L28: a peer gave its promise just before it heard of a loss

- **State:** fixed. It has been shown only in a story.
- **How it showed:** A peer lost a payment to damage after a stopping node had compared it, and was late for a tick. It confirmed the handover all the same.
- **Cause:** The promise is held back while the store mends, and dropped once the protocol hears what was lost. But an overdue tick ran before that news was handled, and any tick could run before the driver had fetched it.
- **Fix:** The news is handled before the tick, and the pool says no until it has been fetched.
- **Test:** `protocol: nor_does_one_that_is_late_for_a_tick_when_it_hears_of_the_loss`. No test shows the second half, which is a race of two threads.
- **Cost:** None.
