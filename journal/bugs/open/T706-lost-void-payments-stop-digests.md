# T706: void payments that a node has lost stop all digests of their stamps

- **Kind:** `not_ready` without need
- **Summary:** A node that loses its only copy of some payments stops the network's 404s and digests of those stamps until expiry, even if they are void.
- **State:** open. No answer is wrong.
- **How it showed:** A gateway's pool was deleted, and the sponsor revoked. Neither node gave a digest afterwards. No import can end that, since void payments are refused.
- **Cause:** The pledge lists those payments by ID, and does not ask whether they are void.
- **Test:** The case `lost_void_payments_stop_digests`.
