# T731: one false match of a short ID delays a batch's receipt by a second

- **State:** fixed.
- **Found by:** a trial as a user.
- **How it showed:** At 7,000 a second in batches of 1,000, one batch in a dozen took 1.0 to 1.5 s with `until=relayed`.
- **Cause:** After a false match, or an early child, a peer's receipt does not say that it has admitted all. The sender waited 0.5 s, and then asked about 256 members in each tick.
- **Fix:** Such batches are announced by wide tags, and a peer that gives such a receipt is asked about the whole batch at once.
- **Test:** The story `a_peer_whose_receipt_does_not_vouch_for_admission_is_asked_at_once`.
