# H83: a bridge with traffic kept a dead legacy link for minutes

- **State:** fixed.
- **Found by:** testing of the clients.
- **How it showed:** After a silent cut of a minute or more, nothing crossed either way until the next retransmission, up to two minutes after the heal.
- **Cause:** It relied on TCP's probes, which are sent only while nothing is unacknowledged.
- **Fix:** The link also ends when anything has been unacknowledged for 30 s.
- **Test:** The case `bridge_with_traffic_keeps_a_dead_link`; `bridge: a_link_whose_other_end_has_vanished_is_given_up_within_half_a_minute`.
- **Cost:** The bridge also starts over if its legacy node reads nothing for 30 s while its buffers are full.
