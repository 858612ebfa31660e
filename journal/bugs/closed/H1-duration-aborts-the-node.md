# H1: one GET aborted the node

- **State:** fixed.
- **How it showed:** `?wait=18446744073709551615s1000ms` ended the process. So did that text as a ban's `duration`, and in the
  settings file at SIGHUP.
- **Cause:** `humantime` panics when nanoseconds carry into the largest number of seconds, and release builds abort on a panic.
- **Fix:** all durations go through `tidewire_node::parse_duration`, which adds the terms up first and allows 1,000 years, so
  that no later sum overflows either. A lint forbids calling `humantime`'s parser. Going through the other parsers of queries,
  cursors, flags and small files found two more: `--upstream 18446744073709551615` aborted at the start, and `peers bans` on a
  ban beyond the year 9999. Counts in the settings are now at most 100,000, and threads 1,024.
- **Test:** `extremes` in the node's tests, `a_node_runs_with_the_most_that_its_settings_and_files_can_say`,
  `an_extreme_value_of_any_setting_is_taken_or_refused`, the fuzz target `text`, and extreme values in `.ci/api/hooks.py`.
- **Cost:** settings beyond those limits are refused.
- **Attacked:** 3,000 durations made of extreme terms, and 23 sets of extreme or wrong flags. Nothing aborted.
