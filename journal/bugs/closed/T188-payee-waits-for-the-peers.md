# T188: a waiter was deaf while its node asked the peers

- **State.** Fixed.
- **Found by.** Testing of the API.
- **How it showed.** With one peer paused, 12 of 20 payees who followed by pages were told late, the last after 5.4 s.
- **Cause.** A page whose wait ended empty was checked with the peers, and did not listen meanwhile. A `wait=` for one ID had the same gap before its 404, which no case showed.
- **Fix.** Both go on listening. A feed whose read is cancelled goes back to where it was, since it may have passed an admission.
- **Test.** `slow_peers.rs` of the node, and the case `payee_on_pages_waits_for_the_peers`.
- **Cost.** None.
