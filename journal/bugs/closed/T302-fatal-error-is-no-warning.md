# T302: the runbook's first command did not show why a node was down

- **State:** fixed.
- **Found by:** testing of the operator's tools.
- **How it showed:** A node whose port was taken wrote its error only to standard error. By its manual systemd files that as `info`, which `journalctl --priority warning` hides.
- **Cause:** Last words bypass the log, and the unit gave standard error no level.
- **Fix:** The unit has `SyslogLevel=err`. That covers panics and bad settings too, which come before the log has started. It has not been run under systemd.
- **Not built:** A record for the journal beside standard error, which would show each such error twice, and miss those of the settings.
- **Test:** The case `fatal_error_is_no_warning_in_the_journal`.
- **Cost:** With another `log-format` than `journal`, the unit files every line as an error.
