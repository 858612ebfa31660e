# N28: a bridge never got to the end if its node's clock was often corrected

- **State:** fixed. The fix for [L20](L20-bridge-and-a-wrong-clock.md) had caused it.
- **How it showed:** A node's clock was set by a second, back and forth, as a virtual machine's may be from its host's. The last of 2,001 payments had not crossed after a minute.
- **Cause:** Any step of over 0.2 s had both pools read again from their beginning. At the peak that takes minutes.
- **Fix:** So small a move of the node's start counts only if its uptime allows for a restart. Otherwise the moves must add up to a minute.
- **Test:** `payments_cross_though_the_nodes_clock_is_set_by_a_second_again_and_again`, and those of `epoch.rs`.
- **Cost:** A payment that a clock under a minute out has made look too old is not looked at again. It was within that minute of the limit.
- **Attacked:** With a slow answer on either side of a restart, which showed [L31](L31-slow-answer-hides-a-restart.md).
