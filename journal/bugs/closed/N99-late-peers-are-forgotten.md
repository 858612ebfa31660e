# N99: a restart forgot peers that were found late

- **State.** Fixed.
- **Found by.** Testing of the operator's tools.
- **How it showed.** The seed came 36 s late. After 12 s with three peers the node was killed. Its book was empty, and its next payment never spread.
- **Cause.** The pause between saves doubled by uptime alone, up to ten minutes.
- **Fix.** It starts again at 5 s whenever the node gains its first outbound link.
- **Test.** `peers_that_are_found_late_are_saved_as_soon_as_early_ones`, and the case `restart_forgets_peers_found_late`.
- **Cost.** A node that keeps being turned away saves its book every 5 s.
