# W471: the only copy of a payment was denied once damage had taken it

- **State:** fixed.
- **Found by:** stress testing of 0.2.1.
- **How it showed:** After one flipped bit, the node and its peer gave 404, `absent`, whole digests and listings, and `clock` for a repeat. `pool/lost` had that very ID.
- **Cause:** Only lost parents were in doubt ([W301](W301-lost-parent-is-denied.md)).
- **Fix:** All on the list of losses is in doubt until it is back, and peers are told so. Where the pool keeps no trace, as in a segment that is unsealed or has gone with its `.count`, [the pledge](../../decisions/pledge.md) has the ID or the range.
  Since answers now rest on `lost`, three gaps in it were closed, all found by reading:
  - It is written before the rewrite that drops the records takes effect, and before a start changes the entries that show a loss.
  - What has come back is synced before the file leaves it out.
  - A start strikes off what the pool holds again. Only a full node did.
- **Test:** The case `damaged_only_copy_is_denied` and its three variants; `what_damage_has_taken_is_in_doubt_until_it_is_back_wherever_the_power_fails`.
- **Cost:** No 404 or digest for those slices until the payment is back or has expired, or the operator runs `tidewire forget missing`.
