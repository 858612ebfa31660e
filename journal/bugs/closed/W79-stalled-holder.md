# W79: the rest of a backlog was denied 30 s after its holder had stalled

- **State:** fixed.
- **Found by:** the testing of answers.
- **How it showed:** A seed denied 795 of 1,000 payments while their holder was still linked.
- **Cause:** What a peer had shown, and that it had delivered, were forgotten after 30 s.
- **Fix:** No time ends an entry. A record that binds does so until the peer has been covered anew. It is part of [one rule](../../decisions/one-record-for-each-peer.md).
- **Test:** The case `backlog_of_a_stalled_peer_is_denied`, and `protocol: no_time_ends_what_a_peer_has_shown_while_it_stays`.
- **Cost:** A trusted peer that delivers one old payment, and then withholds, stops denials until it leaves and its debt expires.
