# T961: `busy` still outlasted a thin uplink at times

- **State:** fixed.
- **How it showed.** The case of [T402](T402-busy-outlasts-a-thin-spell.md) failed in two runs of four on a full machine, one of them on `7fa8e656`. The share that was accepted grew by a tenth each second from next to nothing.
- **Causes.** A tenth a second is the pacer's gain. If a dialler had come to set the clients' pace, that was a tenth of its part of the thin line, and grew no faster once the line was whole. And the ration waited for 3 s with no late pull, which scattered pulls of slow diallers put off for up to 17 s.
- **Fix.** The pace grows as fast as the ration once its peer has stopped pulling and the line is clear. A line that has been clear for 3 s has room once the pulls are under half of their most. [The journal](../../decisions/fair-busy.md#ending-again) has the figures, and what failed.
- **Tests.** `a_pace_that_was_set_on_a_thin_line_ends_within_15_s_of_it`, `pulls_that_go_on_over_a_clear_line_do_not_prolong_busy`, and the case `busy_long_outlasts_a_thin_spell`, which is unchanged.
