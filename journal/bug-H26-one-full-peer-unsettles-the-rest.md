# H26: one full pool and one restart kept a small network in doubt

- **State:** open. The fixes of W1 brought it: `4d7d72a` passes the case.
- **How it showed:** In the audit's `full`, a node that had had no fault was not ready for 10 s, until a full peer had room again.
  In the case, one of two listeners is full and the other restarts. That one was not ready for about 30 s, and both it and a third node with no fault said `not_ready`
  in place of 404 for all the 60 s that were watched. The two held everything. At `a4ae6b4` only the restarted one was affected.
- **Cause:** By the [rules](../docs/promises.md#what-ready-means), and not traced in the code: a node whose outbound peers are all catching up waits until they have covered theirs, which a full one cannot do until expiry.
  The third then finds all its outbound peers behind, though one of them holds all that it does.
- **Fix:** None yet. A full peer can show all that it holds, and what it lacks is with the very nodes that wait for it, but it cannot tell them that.
- **Test:** The case `one_full_peer_unsettles_the_rest`, which is expected to fail.
- **Cost:** None.
- **Failed attempts:** None has been made.
