# T17: long paths passed for an overload

- **State.** Fixed. It was a part of [T9](../open/T9-other-broken-promises.md).
- **How it showed.** Among 8 honest nodes at 2,000 tx/s, of which half were 600 ms further away, 55% of the answers were `busy`. `4d7d72a` had 31 to 41%.
- **Cause.** When the load began, a distant node's window took seconds to open. Its announcements waited meanwhile, so it fell behind, gave up the flood, and raised the alarm.
- **Fix.** On a path of over 250 ms there is no lag while deliveries still grow by a fifth in three round trips (`measure/growth.rs`). Nor is a wait for the first answer one.
- **Test.** `distant_peers_do_not_make_a_small_network_busy`.
- **Cost.** On such paths a real overload shows three round trips later.
- **Attacked:** with seventeen seeds of the search that had been `busy` without cause. Nine pass. The same can still happen on shorter paths, which is [T25](../open/T25-a-burst-on-cold-links.md).
