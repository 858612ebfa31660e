# W7: a node was ready after a partial comparison, without stamps ahead, or with orphans

- **State:** fixed.
- **How it showed:** It then denied what its peer served.
- **Cause:** Finding no claim passed for proof that nothing was lacking.
- **Fix:** Every range is open until an answer shows that the node has admitted all that the peer held there (`repair/cover.rs`), up to twice `max-clock-error` ahead.
- **Test:** `misses_do_not_hide_behind_what_the_node_has_more_than_its_only_peer`, `a_wiped_node_is_not_ready_without_what_was_stamped_ahead` and the two stories after it; the case `orphans_count_as_held_for_ready`.
- **Cost:** See [W1](W1-denials-while-behind.md).
