# W361: what a stopping node has pulled is denied after its restart

- **State:** open. It is left of [W351](../closed/W351-what-came-during-a-stop.md).
- **Found by:** testing of the fixes of denials.
- **How it showed:** 404, and a digest without it.
- **Cause:** By reading, `relay/bodies.rs` names only what was not pulled, and no debt is saved either.
- **What is left:** To name those too. Nothing has been tried, since more names would overflow their quota more often.
- **Test:** The case `what_was_pulled_during_a_stop_is_denied` is expected to fail.
