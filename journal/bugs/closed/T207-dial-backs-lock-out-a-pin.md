# T207: requests to dial back locked a node out of its pin

- **State.** Fixed.
- **Found by.** Testing of the operator's tools.
- **How it showed.** With 40 mock diallers, payments took over 30 s to reach a pinned peer whose link had broken, in three runs of four.
- **Cause.** Requests were limited for each link, and links are free. So the node used up the four handshakes a second that the peer allows it.
- **Fix.** Each public address is dialled back once a second at most.
- **Test.** `many_peers_together_get_one_address_dialled_back_once_a_second`, and the case `dial_backs_lock_a_node_out_of_its_pin`.
- **Cost.** Of two listeners behind one address that ask the same peer within a second, one has to ask again.
