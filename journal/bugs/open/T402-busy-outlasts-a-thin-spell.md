# T402: `busy` long outlasts a thin uplink

- **Kind:** `busy` without need
- **Summary:** After its uplink has been too thin for 45 s, a listener with 16 diallers refuses most payments for 30 s or more, where about 15 are promised.
- **State:** open. 0.2.1 has it.
- **How it showed:** Half was accepted again after 30 to 35 s, and on 0.2.1 after 35 to 40 s, twice. On an overloaded machine nothing was, within 50 s.
- **Cause,** by reading: after a lasting spell the ration grows by only 5% a second (`GAIN` in `flood/uplink/ration.rs`).
- **Fix:** None was tried.
- **Test:** The case `busy_long_outlasts_a_thin_spell` is expected to fail.
