# T232: a dialler that restarted with a wrong clock stopped its listener's 404s and digests

- **State:** fixed. It came with [every peer's no](../../decisions/every-peers-no.md), and was in no release.
- **Found by:** Testing of the fixes of denials.
- **How it showed:** Under light load a dialler restarted 3 h ahead. Its listener was ready and had two sure outbound peers, but refused for the 60 s that were watched.
- **Cause:** The dialler had saved a debt of that listener's, and settles nothing while its clock is refuted. It gave that as a doubt at first hand, even to the debtor.
- **Fix:** While its clock is refuted, a node tells no peer of what that very peer owes. The debtor either holds it or has lost it, and with a right clock its return would have settled the debt in both cases.
- **Test:** `a_dialler_with_a_wrong_clock_does_not_hold_its_listeners_own_debt_against_it`; on real nodes, `one_dialler_with_a_wrong_clock_stops_all_absences`.
- **Cost:** None. What *another* peer owes such a node still stops its peers' absences in those stamps, until its clock is put right.
- **Failed attempts:** None.
