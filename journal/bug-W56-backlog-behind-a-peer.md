# W56: a node denies a backlog that trickles in at one of its peers

- **State:** open.
- **How it showed:** In stories. A node accepts 20 to 1,000 payments while it is cut off, and then hands them to its one peer over a line of 0.5 to 2 kB/s. That peer denied the rest for up to 13 s from the first.
  Its own peers went on denying for 3 to 12 s after it had stopped, once until 33 s after the heal. And when the last had reached it, they denied those for up to 0.8 s more: 36 to 67 s after the heal, and also if they had restarted since.
  All clocks were right. A heal is allowed 30 s. [W40](bug-W40-backlog-among-shared-payments.md) and [W48](bug-W48-backlog-that-comes-by-other-peers.md) are about a holder that is the node's own peer.
- **Cause:** Not traced. By the code, a peer's doubt makes a node *unfed* only once a pull has brought old stamps from it, and that ends with the doubt, when the last of them may still be on their way.
- **Fix:** None. To go by a peer's doubt alone would stop the denials of every node whose peers are copying its pool.
- **Test:** `a_backlog_that_trickles_in_at_a_peer_is_not_denied_once_the_heal_has_had_its_time` is expected to fail.
- **Failed attempts:** None has been made.
