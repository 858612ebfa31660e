# T239: an upgraded node refuses 404s and digests beside a full peer of `16d6c9c3`

- **State:** closed, since [the upgrade is from 0.2.1](../../decisions/dropping-0-1-1.md), which has the fix of T238. With a full peer of 0.2.1 the case passes.
- **State at 0.2.1, which the rest describes:** open. It came with [every peer's no](../../decisions/every-peers-no.md). By reading, upgrading full nodes first avoids it.
- **Found by:** Testing of the fixes of denials.
- **How it showed:** A listener was upgraded while one of its diallers was full. It was ready, and refused every 404 and digest for the 60 s that were watched.
- **Cause:** The restart leaves the full peer a debt that it cannot settle. `16d6c9c3` gives an Unsure remark for that, and expects to be overruled.
- **Fix:** None. That release gives the same remark for a bad sector and for a dead holder's debt, so to overrule it would deny accepted payments again. One could heed an older peer's remark only within its Unread, or where its Sources show a debtor that is away. That needs a feature bit.
- **Test:** The case `upgraded_node_refuses_beside_an_older_full_peer` is expected to fail.
- **Failed attempt:** `19249e00` overruled the remarks of a full peer that can read all of its pool, and whose Sources are all linked. The case passed.
  But the node then gave 404 for a payment that a departed peer had shown to the full one, in `and_what_a_departed_peer_with_fewer_has_shown_it_is_not_denied`. So it was removed.
- **Why that is not sound:** Its Sources name only debtors that surely held more. A departed peer that left only fingerprints is not among them, so its debt looks just like the upgraded node's own. [T238's fix](T238-stop-beside-a-full-peer.md) needs the full node to be upgraded, and the case still fails with it.
