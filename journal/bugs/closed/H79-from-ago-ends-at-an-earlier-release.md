# H79: `watch --from '5s ago'` ended when it had to resume at a node of an earlier release

- **State:** fixed. The fix of [W163](W163-from-ago-by-the-wrong-clock.md) had caused it, and was never released.
- **Found by:** the attack on the fixes for the clients.
- **How it showed:** After one restart of a node of 0.1.0 it ended with status 1. A request that was half a second on its way also started that much too late.
- **Cause:** It sent `from=now-MS` beside its cursor, which such a node refuses.
- **Fix:** It leaves that out. And unless the first answer comes within 0.1 s, it asks again with a margin.
- **Test:** The case `watch_from_ago_dies_at_an_earlier_release`; `but_is_not_sent_beside_a_cursor`.
- **Cost:** One more request to a distant node.
- **Attacked:** on real nodes; [the list of tests](../../testing.md) has the finds.
