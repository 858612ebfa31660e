# T87: a window never lapsed for clients that sent a batch every two seconds

- **State:** fixed. It is older than that rule, which made it likelier.
- **Found by:** the attack on [the new rule for `busy`](../../decisions/busy.md).
- **How it showed:** After 8 s of overload, 87% of a light load was `busy` for good.
- **Cause:** Each batch overran the window, and that prolonged it, since an idle line has had no prompt receipt.
- **Fix:** A refusal prolongs it only if a receipt was late or is overdue.
- **Test:** `busy::stories::a_window_lapses_though_each_batch_of_a_light_load_overruns_it`, and the case `window_never_opens_for_batches`.
- **Cost:** None.
