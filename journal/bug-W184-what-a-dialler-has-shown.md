# W184: what only an inbound peer has shown is denied beside a whole outbound peer

- **State:** open. `9969ad98` did the same.
- **Found by:** reading the documents against the promises. They gave it as an exception.
- **How it shows:** In stories. A dialler alone holds 30 payments, shows them to a listener, and does not get them out. The listener has a whole outbound peer, and denies them.
  If it was catching up when they were shown, it does so from 30 s after its return. What a peer has shown is to be owed until it arrives or expires.
- **Cause:** Anyone can dial in and claim. So a minority of inbound peers is heeded only while it delivers, [by the rules](../docs/promises.md#what-ready-means).
- **Tried:** Nothing was built. A stranger can send the same bytes as that dialler, so to believe them would let anyone stop every listener's 404s and digests until expiry.
  That is [T72](bug-T72-one-word-of-a-stranger.md) at the listeners that have no outbound peer, and so must believe them. Only a delivery tells the two apart.
- **Test:** `protocol: what_an_inbound_peer_has_shown_should_not_be_denied` and the next are expected to fail.
