# T88: a reboot made up a word of the peers, which then refuted a right clock

- **State:** fixed. [L66's fix](L66-all-clear-from-a-peer-left-ahead.md) had caused it.
- **Found by:** the attack on that fix.
- **How it showed:** A node that was an hour ahead came up half an hour ahead, and was put right. With one of its three peers left, it stayed `busy`.
- **Cause:** Their word was kept as one for the time that the node came up with.
- **Fix:** That is undone. [L67's rule](L67-all-clear-from-an-only-peer-left-ahead.md) makes it needless.
- **Test:** The case `reboot_makes_up_a_word_against_a_right_clock`, and `protocol: a_reboot_makes_up_no_word_for_the_time_that_it_comes_up_with`, which failed before.
- **Cost:** None.
