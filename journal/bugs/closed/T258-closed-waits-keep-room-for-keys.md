# T258: closed waits kept their room for keys

- **State:** fixed.
- **Found by:** testing of the clients.
- **How it showed:** A customer closed 40 waiting pages of 100,000 keys each, as at a restart. Its next read with keys got 429 for 15 s.
- **Cause:** Such reads gave way only for `open-reads`.
- **Fix:** They also do for a set of keys that does not fit.
- **Test:** `closed_waits_give_way_to_a_set_of_keys_too`, and the case `closed_waits_keep_their_room_for_keys`.
- **Cost:** Closed reads that have no keys may be ended on the way.
