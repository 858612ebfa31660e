# N31: a backlog kept a node from looking for the one parent that it descended from

- **State.** Fixed.
- **How it showed.** In a random story, with stamps scattered by two minutes either way, a node joined just after a partition had healed. In one run of nine it took 31 s to catch up, in place of 10.
  It lacked one parent among the seconds that it had already pulled, and went on only in short bursts, each time it gave up waiting for that.
- **Cause.** In a catch-up, comparisons go by counts, and follow a small difference only if there is no large one. But the large one could not be worked off: it descended from the small one, and its orphans limited the pulls.
- **Fix.** They also follow the oldest part in which the peer has more and orphans wait for a parent (`repair/comparison.rs`).
- **Test.** `a_backlog_goes_before_a_small_difference_unless_orphans_wait_for_a_parent_there`. With the rule switched on only once that run had stalled, it took 11 s. Two stories that were made by hand did not stall without it.
- **Cost.** At most one more query on each level of a comparison by counts. Forged orphans can take that turn, but only where the peer really has more.
