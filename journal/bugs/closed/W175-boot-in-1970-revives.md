# W175: a node that had booted in 1970 served what had expired

- **State:** fixed.
- **Found by:** the attack on the rule that no time before 2020 is believed.
- **How it showed:** A node and its seed lost power, and booted in 1970. As soon as they linked, it served a payment that had expired 12 s before, and was still on its disk.
- **Cause:** Hiding followed the clock back as far as the earliest word, even one that cannot be right. With no word at all it followed the clock.
- **Fix:** Such a word is left out, and beside such a clock the reckoning alone keeps hiding where it was.
- **Test:** The case `peer_in_1970_revives`, and `protocol: a_boot_in_1970_brings_back_nothing_whoever_shares_it`.
- **Cost:** None.
- **Attacked:** on real nodes; [the list of tests](../../testing.md) has the finds.
