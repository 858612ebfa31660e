# H106: a running bridge exited for good if the legacy node was short of a slot for 6 s

- **State:** fixed.
- **Found by:** testing of the clients and connectors.
- **How it showed:** Its node restarted while the legacy node had only one free slot. The bridge ended with status 1.
- **Cause:** Starting over forgot that a second link had ever been granted, so three refusals were final.
- **Fix:** The process remembers that. It goes on asking, and starts over only if something is missing.
- **Test:** `a_bridge_that_has_had_a_second_link_starts_over_without_one`, and the case `bridge_exits_for_good_in_a_short_outage`.
- **Failed attempt:** Not to ask again after starting over. The case `bridge_hangs_on_a_half_open_link` then failed, since it waits for both links, and an operator would not have been warned of a lasting refusal.
- **Cost:** A dial and a warning every 2 s while the slot is lacking.
