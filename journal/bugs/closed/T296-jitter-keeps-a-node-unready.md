# T296: on lines that jitter, a node that has caught up stays unready

- **State:** fixed. No answer was wrong.
- **Found by:** testing of the fixes for heals and crowds.
- **How it showed:** After an outage of 15 s, a node with 24 outbound links had fetched all in 2 s, but was unready for 18 to 32 s. On steady lines it took 6.
- **Cause:** Traced. For up to 30 s after a replay, a node that is still congested compares little, since its peers are most likely catching up too. Jitter passes for congestion. So it covered about one peer a second.
- **Wrong guesses:** That its pings crowded out the probes, and that its links seemed late, so that few had a turn.
- **Fix:** That pause is skipped by a node that is catching up beside a whole outbound peer, unless it is short of processor time or overloaded (`compare` in `repair/comparing.rs`).
- **Test:** The case `jitter_keeps_a_caught_up_node_unready`. The node was ready after 22 to 29 s in four runs, and with the fix after 4.6 s.
