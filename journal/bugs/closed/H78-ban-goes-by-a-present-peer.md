# H78: the end of a ban went by whichever peer was telling the time

- **State:** fixed. A ban [stores the time that it has left](../../decisions/small-files.md), and no wall clock has a say (the case `ban_is_lifted_by_a_correction_while_stopped`, and `no_change_of_the_clock_ends_or_lengthens_a_ban_whether_the_node_runs_or_not`).
- **State at `c1710f9c`, which the rest describes:** fixed, unless the node restarts before a peer has confirmed the right time. [H74's fix](H74-ban-by-a-clock-that-is-behind.md) had caused half of it.
- **Found by:** the attack on that fix.
- **How it showed:** A node that was two days behind banned its only peer, and then a subnet. The correction lifted the second ban. And one stranger that told a time far ahead made a ban of 5 s last 31,000 years.
- **Cause:** The end was reckoned from the present peers' time, even if those were inbound.
- **Fix:** It is reckoned from the latest time that the node's own past shows, or that outbound peers say or have said.
  That failed a listener that only its diallers refute, and a clock that had been ahead. So the node also keeps each ban's term by the steady clock, and whenever its peers bear out the wall clock it moves the end to fit, on the disk too.
- **Test:** The cases `second_ban_is_lifted_by_the_correction` and `stranger_sets_the_length_of_a_ban`, and `protocol: how_far_a_clock_is_behind_rests_on_its_past_and_on_outbound_peers_alone`.
  For the moving, `ban_at_a_listener_that_has_always_been_behind`, `ban_of_a_day_lasts_a_year`, and `node: so_does_one_at_a_listener_that_has_always_been_behind_and_on_its_disk_too`.
- **Cost:** Time for which the machine sleeps may not count towards a ban.
- **Still open:** The term is not on the disk, since earlier releases must read `bans.txt`, and a reboot would leave nothing to count it by. The case `ban_is_lifted_by_a_correction_while_stopped` is expected to fail.
- **Attacked:** on real nodes; [the list of tests](../../testing.md) has the finds.
