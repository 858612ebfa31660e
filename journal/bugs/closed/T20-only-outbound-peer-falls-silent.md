# T20: a listener refused to say what is absent while its only outbound peer was silent

- **State:** closed with no change, since this refusal is now promised. The fix of [W3](W3-silent-cut.md) brought it.
- **How it showed:** In the audit's `scrub`, a node with no fault gave `not_ready` 20 times, from 2.3 s after its only outbound peer had lost power. An inbound peer was whole and linked all the time.
  In the case it lasts from 2.0 to 9.8 s after that peer is frozen. If the peer is killed, which closes its links, it does not happen.
- **Cause:** While a node has an outbound link, it trusts no inbound peer to show that it is not cut off. The silent link is closed only after 10 s.
- **Fix:** None. The silent peer may have accepted the very payment, and a 404 beside it is [W277](W277-paused-holder-is-denied.md). So [the one rule](../../decisions/every-peers-no.md) refuses while it is linked, however many other peers there are.
  There were two reasons before that. If any peer could renew the lease, a stranger could keep a node that is cut off from all others denying, which is worse.
  The node cannot tell this from a cut that leaves it on an island with those that dial it. The inbound peer is honest and whole in both, since this node's answers renew its lease.
  So each would vouch for the other, and both would deny what the rest accept. A safe fix needs a proof that the inbound peer is in touch with some third node, and one that a stranger cannot fake.
  Closing the silent link sooner would only begin such denials sooner, and would [end live links on thin lines](N20-live-link-taken-for-dead.md). A 503 for 8 s is the lesser harm.
- **Test:** The case `only_outbound_peer_falls_silent` demanded those 404s. It now demands that there is none while the peer is linked, and nothing else from 14 s on. A first limit of 11 s was a wrong guess, which `16d6c9c3` fails too: the node waits 3 s more for its new dial.
- **Cost:** None.
- **Failed attempts:** None has been made.
