# W288: a node said that a peer held a payment, and two seconds later denied it

- **State:** fixed.
- **Found by:** Testing against a record of clients' requests.
- **How it showed:** A lookup gave `peers_holding: 1`. The holder was killed, and all 188 to 200 IDs were then `absent`.
- **Cause:** A count checked each proof and threw it away. A "held" was also dropped if another peer had proven that ID first.
- **Fix:** Every proof that fits goes to the fetcher, which keeps its name.
- **Test:** `what_a_peer_was_counted_for_is_not_denied_once_that_has_gone`, `nor_if_a_peer_that_had_only_heard_of_it_replied_first`; on real nodes, `ids_that_a_peer_was_counted_for_are_denied`.
- **Cost:** A count fetches what the node lacks.
- **Failed attempts:** None.
