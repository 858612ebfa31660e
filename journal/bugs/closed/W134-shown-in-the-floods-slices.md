# W134: a burst that a peer had shown while it was new left no debt

- **State:** fixed.
- **Found by:** [the search with an oracle](../../../docs/simulator.md#the-search-with-an-oracle).
- **How it showed:** In seed 206308. A node that was catching up was shown a burst of 1,000, which came slowly over a thin line. The holder died 5 s later, and the node denied the other 821.
- **Cause:** What an answer showed of the flood's own slices was dropped, as a later answer would show it again. None came.
- **Fix:** Their count is kept until it is met, and is part of the peer's debt.
- **Test:** `protocol: what_a_peer_had_shown_of_the_floods_slices_is_owed`.
- **Cost:** A peer that dies for good just after such an answer can leave a debt of payments that it had not synced yet.
