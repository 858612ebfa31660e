# T295: on lines that jitter, a short pause leaves a busy node unready for 10 s

- **State:** open. [The rule for crowds](../../decisions/crowds.md) caused it, and stays, since the collapse was worse.
- **Found by:** testing of the fixes for heals and crowds.
- **How it showed:** All was fetched in 0.6 s, but it was ready only after 7 to 11 s, against 1.0 to 1.4 s before.
- **Cause:** By reading, its proofs wait for permits.
- **What is left:** Nothing has been tried.
- **Test:** The case `crowd_keeps_a_node_unready_after_a_short_pause` is expected to fail.
