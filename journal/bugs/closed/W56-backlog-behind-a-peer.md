# W56: a node denies a backlog that trickles in at one of its peers

- **State:** fixed. The first two causes were mended as below, and the third by [one rule](../../decisions/one-record-for-each-peer.md): a peer that is heard, and leaves a probe unanswered, counts as having shown anything.
- **How it showed:** In stories. A node accepts 20 to 1,000 payments while it is cut off, and then hands them to its one peer over a line of 0.5 to 2 kB/s. That peer denied the rest for up to 13 s from the first.
  Its own peers went on denying for 3 to 12 s after it had stopped, once until 33 s after the heal. And when the last had reached it, they denied those for up to 0.8 s more: 36 to 67 s after the heal, and also if they had restarted since.
  All clocks were right. A heal is allowed 30 s. [W40](W40-backlog-among-shared-payments.md) and [W48](W48-backlog-that-comes-by-other-peers.md) are about a holder that is the node's own peer.
- **Cause:** A trace showed three.
  1. A peer's doubt made a node *unfed* only once a pull had brought old stamps. But the holder hands over the first of them by the flood, and its peer passes those on in the same way.
  2. That ended with the peer's doubt, which is as soon as the peer has the last. The repair had yet to find those there.
  3. The holder's peer learns of the backlog only from the holder's answers, which share the thin line with that flood. With 1,000 payments the link was also lost once. Nothing was overdue until a pull had brought something, over the next link.
- **Fix:** For the first two, in `readiness/vouching.rs`. Old stamps count if the flood brings them too. And a peer that has made the node unfed counts as behind for 3 s after its doubt has ended, unless the node was catching up.
  It still takes all outbound peers, so an inbound peer's word does nothing, and `/readyz` is as it was.
  In the 24 of 30 stories in which the holder's peer came to doubt, nodes up to two links from it denied nothing from 0.5 s after that.
- **Test:** `a_backlog_that_trickles_in_at_a_peer_is_not_denied_once_the_heal_has_had_its_time` and `nor_two_links_away_once_that_peer_doubts_though_only_the_flood_has_brought_any` fail without the fix.
  `late_stamps_in_the_flood_leave_nodes_whole_while_an_outbound_peer_is` guards its cost.
- **Cost:** `not_ready` in place of 404 for 3 s more after such a backlog. And while all of a node's outbound peers doubt, one late stamp in 30 s of their flood now suspends its denials, as one that was pulled did before.
  So among late stamps, a node's only outbound peer can suspend them for as long as it claims to doubt, and each of its restarts costs 2 to 6 s more.
  The simulator's `nor_do_they_begin_to_in_the_middle_of_a_long_heal` went from 24,627 sketches to 30,391, over its limit of 30,000, and is now an expected failure of [T37](../open/T37-long-heal-collapses.md). Why was not found.
  With the first form of the fix, two of four other seeds took more and two fewer. The fix is kept, since a wrong answer is worse.
- **Attacked:** That first form waited 3 s during a catch-up too, which brought [T44](T44-ready-a-moment-before-it-denies.md) back, and broke the audit's `wiped`. That has passed twice since.
  In 35 stories and 9 with liars, nobody stayed unfed in rings, in joint starts or beside full peers, and no healthy node flapped. Strangers, and one liar of two outbound peers, had no effect.
- **Left open at first:** The third cause. The holder's peer, and so all behind it, denied until 7 to 35 s after the heal, and beyond 30 s only with 1,000 payments at 0.5 kB/s.
  `nor_by_that_peer_while_the_flood_crowds_out_the_holders_answers` failed until that rule. And the 3 s are a wait and no proof: a node whose own line is thin may need longer for the last payments.
- **Failed attempt:** Denying nothing while a believed peer that does not say that it is whole sends old stamps, without waiting for its answers. The denials stopped by 11 s after the heal.
  But with 500 and 1,000 payments at 0.5 kB/s they began again at 17 s, and lasted until 28 and 33 s. To outlast a lost link that sign would have to leave a debt, and any peer that restarts among late stamps gives it.
