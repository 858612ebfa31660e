# W184: what only an inbound peer has shown is denied beside a whole outbound peer

- **State:** fixed.
- **Found by:** reading the documents against the promises. They gave it as an exception.
- **How it shows:** In stories. A dialler alone holds 30 payments, shows them to a listener, and does not get them out. The listener has a whole outbound peer, and denies them.
  If it was catching up when they were shown, it does so from 30 s after its return. What a peer has shown is to be owed until it arrives or expires.
- **Cause:** Anyone can dial in and claim. So a minority of inbound peers is heeded only while it delivers, [by the rules](../../../docs/promises.md#what-ready-means).
- **Why it stayed open for long:** A stranger can send the same bytes as that dialler, so to believe them would let anyone stop every listener's 404s and digests until expiry.
  That is [T72](../open/T72-one-word-of-a-stranger.md) at the listeners that have no outbound peer, and so must believe them. It seemed that only a delivery could tell the two apart.
- **Fix:** A node now [asks its peers](../../decisions/asking-before-a-denial.md) before a 404, inbound ones too. A "yes" proves that the peer knows the ID, which no stranger can fake, and stops only that ID's 404. What a peer names stays owed after it has gone.
- **Test:** `protocol: what_an_inbound_peer_has_shown_is_not_denied` and the next, and `what_a_peer_has_said_that_it_holds_is_not_denied_once_that_has_gone`. On real nodes, the case `payment_that_a_peer_has_just_accepted_is_denied` gave 12 wrong answers of 12 before, and none since.
- **Limit:** A dialler that neither replies within 2.5 s, or 1 s if it has never been of use, nor names what it holds. A stranger that is silent on purpose sends the same bytes.
