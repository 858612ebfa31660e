# T228: a peer that never answers in time stops all 404s and digests while it is linked

- **Kind:** `not_ready` without need
- **Summary:** A linked peer that never answers within 2.5 s turns all of a node's 404s and digests into 503s, until it is banned.
- **State:** open. It came with [the rule that an absence takes every peer's no](../../decisions/every-peers-no.md).
- **Found by:** Two stories that had passed before that rule.
- **How it showed:** A peer kept its link alive and answered no question. The node refused for as long as it was asked, where it had done so for 30 s. A round trip of over 2.5 s has the same effect. An operator can ban that peer.
- **Cause:** A linked peer is no longer excused, since that [denied accepted payments](../closed/W280-counting-holders-excuses-a-peer.md).
- **Fix:** None for a liar or a distant peer. One that is late for want of processor time now [rests](../../decisions/resting.md), and asks to be left.
- **Test:** `an_outbound_peer_that_will_not_say_stops_denials_for_half_a_minute`, and the same for digests. Both are expected to fail.
- **Failed attempts:** `ad4c8d58` closed the link after 30 s, unless the peer was pinned, delivered or had shown more (`denial/lateness.rs`). Both stories passed.
  It was removed, since it breaks the promise that a slow peer is not cut off. A liar could also have kept its link by saying `Unable`.
- **Why no fix fits:** The promises demand that peer's "no" for as long as it is linked, forbid dropping it for being slow, and bound the wait. A peer that is late may hold an accepted payment, and the node sees the same whether it does or not. One of the three would have to change.
- **Not built:** Dropping only a peer that answers a later probe and not the question, which no slow peer does. That would pass both stories, and help nobody: a liar can say `Unable`, and a distant peer stays.
