# L28: a peer gave its promise just before it heard of a loss

- **State:** fixed. It has been shown only in a story.
- **How it showed:** A peer lost a payment to damage after a stopping node had compared it, and was late for a tick. It confirmed the handover all the same.
- **Cause:** The promise is held back while the store mends, and dropped once the protocol hears what was lost. But an overdue tick ran before that news was handled, and any tick could run before the driver had fetched it.
- **Fix:** The news is handled before the tick, and the pool says no until it has been fetched.
- **Test:** `protocol: nor_does_one_that_is_late_for_a_tick_when_it_hears_of_the_loss`. The second half has `node: no_promise_is_given_until_the_news_of_a_loss_has_been_fetched`.
- **Cost:** None.
- **Attacked:** In 1,440 stories, with the loss at any moment of the handover, a peer that is short of time or of room, and a sync that ends just after. None confirmed.
