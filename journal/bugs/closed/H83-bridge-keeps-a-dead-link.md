# H83: a bridge with traffic kept a dead legacy link for minutes

- **State:** fixed.
- **Found by:** testing of the clients.
- **How it showed:** After a silent cut of a minute or more, nothing crossed either way until the next retransmission, up to two minutes after the heal.
- **Cause:** It relied on TCP's probes, which are sent only while nothing is unacknowledged.
- **Fix:** The link also ends when anything has been unacknowledged for 30 s.
  That alone had it start over for ever beside a legacy node that reads a few kB a second. So a link that is made at the first try after such an end has no such limit.
- **Test:** The cases `bridge_with_traffic_keeps_a_dead_link` and `bridge_drops_a_slow_legacy_reader`; `bridge: a_link_whose_other_end_has_vanished_is_given_up_within_half_a_minute`.
- **Cost:** The bridge starts over once if its legacy node makes no room for 30 s. After that, or a cut of 30 to 45 s, the next cut is noticed as late as before.
- **Attacked:** The fix was attacked on real nodes. [The list of tests](../../testing.md) has the finds.
