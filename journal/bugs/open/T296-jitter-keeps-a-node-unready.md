# T296: on lines that jitter, a node that has caught up stays unready

- **Kind:** `not_ready` without need
- **Summary:** On lines that jitter, a node can stay unready for 30 s after it has made up a short outage.
- **State:** open.
- **Found by:** testing of the fixes for heals and crowds.
- **How it showed:** After an outage of 15 s all was fetched in 2 s, but it was unready for 18 to 32 s. `5d1a3c28` took 13 to 32 s, and steady lines take 6.
- **Cause:** Not traced.
- **Fix:** None has been tried.
- **Test:** The case `jitter_keeps_a_caught_up_node_unready` is expected to fail.
