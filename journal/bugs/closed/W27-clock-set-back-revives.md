# W27: a clock that was set back revived what had expired

- **State:** fixed.
- **How it showed:** With its clock stepped three hours back, a node listed a transaction again that had expired 7 s before, though its peers and its own reckoning refuted that clock.
- **Cause:** Hiding went by the earlier of the node's two clocks, whatever peers said. That brought back all that had yet to be deleted.
- **Fix:** If peers say that the wall clock is behind, hiding goes by the earlier of their time and the reckoning. Deleting still goes by the wall clock.
- **Test:** `a_clock_that_peers_know_to_have_been_set_back_revives_nothing`.
- **Cost:** None. Until a peer has told it the time, as just after a start, a node still takes the earlier clock, since its reckoning may be what is wrong.
- **Attacked:** By reading. Peers can move hiding only as far as the node's own reckoning, and deleting not at all. No hole was found.
