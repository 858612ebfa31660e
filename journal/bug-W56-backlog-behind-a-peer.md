# W56: a node denies a backlog that trickles in at one of its peers

- **State:** open.
- **How it showed:** In stories. A node accepts 20 to 1,000 payments while it is cut off, and then hands them to its one peer over a line of 0.5 to 2 kB/s. That peer denied the rest for up to 13 s from the first.
  Its own peers went on denying for 3 to 12 s after it had stopped, once until 33 s after the heal. And when the last had reached it, they denied those for up to 0.8 s more: 36 to 67 s after the heal, and also if they had restarted since.
  All clocks were right. A heal is allowed 30 s. [W40](bug-W40-backlog-among-shared-payments.md) and [W48](bug-W48-backlog-that-comes-by-other-peers.md) are about a holder that is the node's own peer.
- **Cause:** A trace showed three.
  1. A peer's doubt made a node *unfed* only once a pull had brought old stamps. But the holder hands over the first of them by the flood, and its peer passes those on in the same way.
  2. That ended with the peer's doubt, which is as soon as the peer has the last. The repair had yet to find those there.
  3. The holder's peer learns of the backlog only from the holder's answers, which share the thin line with that flood. With 1,000 payments the link was also lost once. Nothing was overdue until a pull had brought something, over the next link.
     That peer, and so all behind it, denied until 7 to 35 s after the heal: beyond 30 s only with 1,000 payments at 0.5 kB/s.
- **Fix:** None. To go by a peer's doubt alone would stop the denials of every node whose peers are copying its pool.
- **Test:** `a_backlog_that_trickles_in_at_a_peer_is_not_denied_once_the_heal_has_had_its_time` is expected to fail.
- **Failed attempts:**
  - For the first two causes: old stamps count if the flood brings them too, and a peer that has made the node unfed counts as behind for 3 s after its doubt has ended. In the 24 of 30 stories in which the holder's peer came to doubt,
    nodes up to two links from it denied nothing from 0.5 s after that, and all the protocol's stories passed. But the simulator's `nor_do_they_begin_to_in_the_middle_of_a_long_heal` took 34,202 sketches, of 30,000 allowed, and passes without the change.
    Why was not found. The change alters only when Unfed is sent, so it may be chance.
  - For the third: denying nothing while a believed peer that does not say that it is whole sends old stamps. The denials stopped by about 11 s after the heal.
    But with 500 and 1,000 payments at 0.5 kB/s they began again at 17 s, and lasted until 28 and 33 s. To outlast a lost link that sign would have to leave a debt, and any peer that restarts among late stamps gives it.
