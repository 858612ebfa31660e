# N27: an orphan went on waiting for a parent that was only hidden

- **State:** fixed.
- **How it showed:** A node started with its clock ahead, which hid a parent that it held. An inbound peer refuted the clock, and sent the child while [its word still waited](W11-stranger-revives.md). The parent was shown again, and 20 s later the child had still not been admitted.
- **Cause:** Orphans are freed when a parent is admitted, expires or is salvaged, and this one did none of those. Nor is an orphan fetched again until it has been given up, after a minute and `max-clock-error`.
- **Fix:** What is no longer hidden frees its children, as what is salvaged does.
- **Test:** `protocol: an_orphan_is_admitted_once_the_parent_that_a_wrong_clock_hid_is_shown_again`.
- **Cost:** None.
- **Attacked:** Its sibling, a submission whose parent returns just as its wait ends, showed [W41](W41-no-parent-missing.md).
