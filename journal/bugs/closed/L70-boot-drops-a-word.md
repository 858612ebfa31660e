# L70: a reboot dropped what peers had said of the time

- **State:** fixed.
- **Found by:** looking for the mistake of [L68](L68-step-back-and-a-boot-ahead.md) elsewhere, and the search that was widened for it.
- **How it showed:** A node was 45 s behind, with a `ttl` of 60, and its peer had told it so. One boot came up an hour ahead, and the next as before. It accepted 100 payments that had 17 s to live.
- **Cause:** A word was aged by the downtime that the wall clock tells of. One that had agreed with the clock was dropped unless the very next boot was behind it, and an earlier one no longer held back deleting once the clock had gone back at all.
- **Fix:** After a reboot each word stays as a floor, which refutes only a clock that is behind it. It is outvoted like any other. One that was earlier than the clock or the reckoning still holds back deleting.
  So a word no longer counts against a clock that came up behind it and is then put right, as on a machine without a battery.
- **Test:** The case `boot_ahead_drops_what_peers_had_said`, the tests of L68, and `protocol: deleting_waits_for_an_earlier_word_whatever_clock_the_node_is_booted_with`.
- **Cost:** A node that was ahead, and comes back from a reboot with half of its peers or fewer, deletes late by its downtime for up to a lifetime, and gets no all-clear meanwhile. Liars' later time outlasts a reboot's downtime until it is outvoted.
- **Attacked:** its case was run again, with 29 random histories of reboots.
