# T770: a false alarm cost a small, steady origin its clients

- **State:** fixed.
- **Found by:** seed 7 of `a_fixed_set_of_seeds_keeps_every_promise`, after changes of timing: 0.12 to 0.27% of answers were `busy`, for a limit of 0.1. 0.2.1 has 0.03 there.
- **How it showed:** In a network without the flood, a node that took two payments a second refused 14 in 7 s, half a minute after the last fault.
- **Cause:** Its peers reported a delay, so it set itself a limit. That was half as much again as its usual rate. But it began with half a second's worth and could save two seconds', which is one payment and five. Chance exceeds that.
- **Fix:** Where a light flood is late only by hearsay, clients start with 8 kB and can save as much. A node that sees the lateness itself, or carries over 400 kB/s, is as strict as before.
- **Cost:** Up to 8 kB more from each origin at the start of such an overload.
- **Test:** That seed, which fails without the fix.
