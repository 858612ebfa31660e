# T312: TypeScript's `follow: false` gave up at one failure after a slow last page

- **State:** fixed.
- **Found by:** testing of the clients and connectors.
- **How it showed:** It raised `Unavailable` without a second try.
- **Cause:** The patience began before the last page was handed over, so the time of the caller counted.
- **Fix:** It begins with a failure, as in Python.
- **Test:** The case `typescript_listing_gives_up_at_one_blip_after_a_slow_page`.
- **Cost:** None.
