# W166: a start that was refused for its settings had already salvaged by them

- **State:** fixed.
- **Found by:** testing of the operator's tools.
- **How it showed:** After one such start, a node served a child that is invalid under its own `ttl`, and its peer hung up on it.
- **Cause:** The store took files out of quarantine as it opened, before the settings were compared with its label. An `adopt` that then failed did the same.
- **Fix:** The store opens in two steps, and salvages only once the settings have been checked. `adopt` takes only what is valid under both the old and the new, and leaves the rest to the next start.
- **Test:** The case `refused_start_salvages_by_the_wrong_settings`; `node: nor_does_a_start_that_is_refused_or_an_adoption_that_fails_take_more_of_it`. That was seen to fail with a start that salvages before it checks.
- **Cost:** An empty pool with a file in quarantine needs `adopt` to take other settings.
- **Attacked:** on real nodes; [the list of tests](../../testing.md) has the finds.
