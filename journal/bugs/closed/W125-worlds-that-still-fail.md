# W125: wrong answers behind very slow backlogs

- **State:** fixed.
- **Found by:** [the search with an oracle](../../../docs/simulator.md#the-search-with-an-oracle), after [one record for each peer](../../decisions/one-record-for-each-peer.md).
- **How it showed:** In seed 3554, a node three links from a holder denied the last 30 payments of its backlog. In seed 856, a node behind a capped peer was ready in the middle of one.
- **Cause:** Two. A peer takes back its word that it is unfed as soon as it has the last of a backlog, before it has passed that on. A timer of 3 s covered only peers that had doubted.
  And only deliveries of what was open put off the 30 s after which a node is fit for use, though the peer had since shown more in stamps that were closed.
- **Fix:** The timer has gone. A node stays unfed until it has compared anew with a peer that is fed, and has all that this showed. And a delivery of anything that is overdue puts off the 30 s.
- **Test:** `protocol: the_tail_of_a_backlog_is_not_denied_three_links_on` and `deliveries_of_what_was_shown_later_put_off_the_timeout`.
- **Cost:** Being unfed ends one comparison later at each link: a fraction of a second, or up to 3 s among late stamps.
