# L69: a node whose clocks gain deleted living payments once it had been stalled or cut off

- **State:** fixed.
- **Found by:** the case of [L45](L45-fast-clock-deletes.md), which failed in about a third of its runs.
- **How it showed:** Both of a node's clocks ran fast, and all its peers refuted them. Its relay stood still for a while. It then said `not_ready` for payments that had 20 s to live, and never served them again.
- **Cause:** Their word was carried forward on the very steady clock that it refuted. Deleting followed, and no later word can move the time back beyond that.
  In the case, the relay stood still because its naps gave the kernel a deadline, by a clock that was not the kernel's.
- **Fix:** While most votes refute the reckoning too, deleting goes no further than a time that was really said. A nap gives a length of time.
- **Test:** The case `stalled_node_with_a_fast_clock_deletes`, and `protocol: two_clocks_that_gain_delete_nothing_early_while_the_node_is_stalled_or_cut_off`.
- **Cost:** Such a node deletes nothing while it hears no peer, for a lifetime at most. Hiding still goes on meanwhile, or one that was merely ahead would serve what has expired. So it may say `not_ready` for a living payment until a peer speaks again.
- **Attacked:** on real nodes, which found T97.
