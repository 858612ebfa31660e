# T400: a network of one without a record of the time refused all that had expired

- **State:** fixed. No release had it.
- **Found by:** three of the node's tests, in the first full run after [the time service](../../decisions/time-service.md) had landed.
- **How it showed:** After `forget clock`, or on a pool that no node had written, an expired ID got 503 in place of 404.
- **Cause:** A lone node doubts what a sleep or a reboot has hidden on the hardware clock's word. A node without a record reckons from 1970, which read as such a leap.
- **Fix:** Only a reckoning that could be right counts (`hidden_in_doubt_ms`).
- **Test:** `nor_does_it_revive_what_it_hid_without_a_record`, and two in `feeds.rs`. They are unchanged.
