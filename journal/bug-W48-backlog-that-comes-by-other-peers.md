# W48: a node denies a backlog that one peer has shown, if that comes by way of others

- **State:** open. No fix has been tried.
- **How it showed:** In the audit's `absentee`, in five runs of five on `f97a773`. A listener with an upload of 100 kB/s was cut off, accepted 30 or 60 large payments, and was killed 10 s after the heal, when a third or less had crossed.
  A dialler that had been linked with it for those 10 s answered 404 for the rest, and gave digests without them, from at most 65 s after the death. Its other two outbound peers said `not_ready`.
- **Cause:** As far as links' byte counts and `debts.txt` show, the dialler had got its part from those two, or within the first 2 s. A node that has caught up [believes a minority's claim](../docs/promises.md#what-ready-means) only while that very peer delivers, so no debt was recorded.
  The contract has no such exception: what a peer has shown is owed.
- **Test:** `audit/run BINARY --trial absentee` prints it as `open`.
- **To try:** Let old stamps bear out a claim that covers them, whichever peer brings them. Among late stamps, that would let one outbound liar stop 404s for free.
