# W110: SIGHUP applied settings whose `rule-file` a start refuses

- **State:** fixed.
- **Found by:** Testing of the operator's tools.
- **How it showed:** The settings gained a new token, and a `rule-file` that did not exist. The reload applied the token, and the next start failed. It is W21 again.
- **Cause:** Only a start, `adopt` and `config` made the rule.
- **Fix:** A reload makes it too, refuses what a start would, and warns if it is another. `config` warns if the build needs a `rule-file` and has none.
- **Test:** The case `reload_takes_a_rule_file_that_a_start_refuses`; `a_reload_refuses_a_rule_file_that_a_start_would`.
- **Cost:** The function that is given to `main_with_rule_file` may now be called again, and on another thread.
