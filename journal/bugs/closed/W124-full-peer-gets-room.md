# W124: a node behind a full peer denied that peer's backlog as soon as it had room

- **State:** fixed.
- **Found by:** the testing of the core.
- **How it showed:** With no fault. When expiry made room at the hub, its leaf gave 404s and whole digests for 2 to 3.5 s, without payments of over 20 s before.
- **Cause:** A peer's doubt counted only while it had no slots, or was sending old stamps. In between it did neither.
- **Fix:** A node says when it is behind, and its peers no longer guess. It is part of [one rule](../../decisions/one-record-for-each-peer.md).
- **Test:** The case `denies_when_its_full_peer_gets_room`, and `protocol: nor_when_it_has_room_again_and_has_yet_to_get_what_it_turned_away`.
- **Cost:** That of [W76](W76-behind-a-peer-that-is-owed.md).
