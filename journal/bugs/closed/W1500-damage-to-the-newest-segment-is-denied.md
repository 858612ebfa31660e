# W1500: damage to the newest segment is denied, once a peer has had the payment

- **State:** fixed.
- **Found by:** a test of the core, and one of the operator's tools.
- **How it showed:** A node's only peer was retired, or down. One bit of the stopped node's newest segment flipped, or the file was cut. The node logged the damage. It and its next peer then gave 404 for up to 130 accepted payments, a whole digest, and `clock` to a resend.
- **Cause:** An unsealed segment has no index, so its loss has no IDs. The store only told the pledge of that, and a receipt had long struck those payments off.
- **Fix:** The store keeps such a loss in `lost`. The node doubts its stamps until it has all that a *replica* does: a peer that had the pool before the loss. See [the decision](../../decisions/losses-without-ids.md).
- **Test:** The cases `damage_to_the_newest_segment_is_denied`, `damage_to_the_newest_segment_is_denied_once_a_peer_has_had_it` and `doubt_about_a_loss_without_ids_has_a_way_out`, and the tests in `state/replicas/tests.rs`.
- **Cost:** If no replica comes back, the doubt lasts until those stamps expire or the operator runs `forget missing`. The file `replicas` is written at most once a second, while peers come and go.
