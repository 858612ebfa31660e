# T200: a full node did not fetch a damaged payment again

- **State:** fixed. [N137](N137-full-node-mends-only-a-little.md) has since replaced this fix.
- **Found by:** Checking a record of clients' requests against the promises.
- **How it showed:** 45 s after the damage, a payment that the node had accepted gave 503 and its repeat `busy`, though a linked peer held it. Nothing was denied.
- **Cause:** A full pool has overshot its limit, so the loss makes no room. And a full node took nothing at all, and compares nothing in detail.
- **Fix:** It asks its peers in turn to name what it lacks in the damaged slices, and fetches only that (`holdings/losses.rs`). The pool lends 96 KiB of its margin for it, and stays within `max-pool-size`.
- **Test:** `a_full_node_fetches_what_damage_has_taken_and_nothing_else`, and the case `full_node_never_mends_what_it_accepted`.
- **Cost:** About 40 small questions in two hours, while it stays full. It needs a peer of `16d6c9c3` or later. Other payments of those slices share that margin.
- **Failed attempt:** `c017696f` let the pool take from peers until it had its size from before the loss. The case still failed, as did three runs with live traffic. The likely reason is that the backlog took that room first.
