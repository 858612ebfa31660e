# H27: slow syncs took a stop far beyond 5 s

- **State:** fixed, but for the syncs that a stop cannot do without.
- **How it showed:** With syncs of a second, a lone node with nothing to hand on took 6.0 s to stop. It now takes 2.0 s.
- **Cause:** Up to seven small files were saved one after another, with two syncs each, and then the pool.
- **Fix:** All are saved side by side, and `uptime` is not synced.
- **Test:** The case `slow_syncs_drag_out_a_stop`.
- **Cost:** None. Two syncs in a row still follow the 5 s for handing on, and four if a save was under way. Not waiting for them could lose what the node owes.
- **Attacked:** With syncs of a second and four clients submitting, who got `busy`, four stops took 2.8 to 3.0 s.
