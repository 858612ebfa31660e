# H78: the end of a ban went by whichever peer was telling the time

- **State:** open for a node that has only strangers' word that it is behind, or whose clock was ahead. [H74's fix](bug-H74-ban-by-a-clock-that-is-behind.md) had caused half of it.
- **Found by:** the attack on that fix.
- **How it showed:** A node that was two days behind banned its only peer, and then a subnet. The correction lifted the second ban. And one stranger that told a time far ahead made a ban of 5 s last 31,000 years.
- **Cause:** The end was reckoned from the present peers' time, even if those were inbound.
- **Fix:** It is reckoned from the latest time that the node's own past shows, or that outbound peers say or have said.
- **What is left:** A listener that has always been behind, and has no outbound peer, cannot tell its diallers from that stranger. Its ban is lifted by the correction. Moving the end when the clock is moved would mend that within a run. That was not tried.
- **Test:** The cases `second_ban_is_lifted_by_the_correction` and `stranger_sets_the_length_of_a_ban`, and `protocol: how_far_a_clock_is_behind_rests_on_its_past_and_on_outbound_peers_alone`. The case `ban_at_a_listener_that_has_always_been_behind` is expected to fail.
- **Cost:** See below.
- **Left:** The fix lengthens a ban by the old error of a clock that was ahead and has just been put right. The case `ban_of_a_day_lasts_a_year` is expected to fail. A ban that is too long shows in `peers`, and can be lifted, so the fix stays.
- **Attacked:** on real nodes; [the list of tests](testing.md) has the finds.
