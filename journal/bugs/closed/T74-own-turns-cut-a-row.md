# T74: a full node with a backlog of its own let nothing else cross its row meanwhile

- **State.** Fixed. It came with the fix of [N53](N53-strays-cut-a-row.md), and was in no release.
- **Found by** the attack on that fix.
- **How it showed.** In a row of five full nodes, the third held a backlog that it had accepted. Plain payments took 51 to 81 s from end to end, where they took 18.
- **Cause.** After any load of 16 from its own pool it made no pause, so it answered every crossing itself.
- **Fix.** No node on the way decides that any more. Every other crossing goes through: see [N42](N42-full-holder-behind-a-full-node.md).
- **Test.** `ferry_stops::a_backlog_in_the_middle_of_a_row_does_not_keep_its_ends_apart`; `audit/cases/endless_own_turns_cut_a_row.py`.
- **Cost.** Such a backlog has only half of the crossings.
