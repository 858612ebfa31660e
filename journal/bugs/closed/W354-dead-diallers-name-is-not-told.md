# W354: a node gave a digest without a payment of which its own GET said that it exists

- **State:** fixed, unless its holder was a stranger ([W356](W356-strangers-name-lapses.md)). `16d6c9c3` has it.
- **Found by:** Testing of the record of clients' requests.
- **How it showed:** A dialler proved a payment to its listener, and was killed. The listener refused digests. Its other peer gave digests and whole listings without that payment.
- **Cause:** A listener told its peers of an inbound peer's names only while that was linked.
- **Fix:** It goes on telling them unless that peer was a stranger, as with debts (`Named::to_tell`).
- **Test:** `nor_is_what_a_dialler_has_proven_to_its_listener_once_it_has_gone`.
- **Failed attempt:** The first form noted whether the peer was a stranger only while it was linked. The story passed and real nodes failed, since a fetch becomes a name just after its link has ended.
- **Cost:** Such a name now stops the digests of the listener's peers too. After the listener's restart, so does one that a stranger had proven for a client, since the file does not tell them apart.
