# T402: `busy` long outlasts a thin uplink

- **State:** fixed.
- **How it showed:** Half was accepted again after 30 to 35 s, and on 0.2.1 after 35 to 40 s, twice. On an overloaded machine nothing was, within 50 s.
- **Cause.** The ration took the line to carry only what got receipts, which was next to nothing while peers pulled. That figure then grew by 5% a second.
- **Fix.** Once the pulls have ended, the line is taken to carry what they did, and doubles each second while it is clear. [The journal](../../decisions/fair-busy.md#ending) has what else was tried.
- **Test:** `a_listener_accepts_everything_within_15_s_of_a_thin_spell`, and the case `busy_long_outlasts_a_thin_spell`.
