# N50: by a clock that was ahead, `adopt` checked nothing

- **State:** fixed.
- **Found by:** Testing of the operator's tools.
- **How it showed:** A sponsor was struck from the rule, and `adopt` ran while the clock was 3 h ahead. It passed. With the clock put right the node served 20 invalid payments, and its peer hung up on it at each link.
- **Cause:** `adopt` checked only what was alive by the wall clock. The node hides and deletes by the time that it is sure of.
- **Fix:** It leaves out only what has expired by the folder's own time too, and for the rule by `max-clock-error` longer, since peers can still pull that. With no time on record it checks everything, and each one's parents as of its admission.
- **Test:** The case `adopt_by_a_wrong_clock_checks_nothing`, which CI runs.
- **Cost:** After a reboot it may refuse for a payment that has expired during the downtime. The node then has to run once more under its old settings, or start afresh.
