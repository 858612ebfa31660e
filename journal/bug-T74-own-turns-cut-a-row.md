# T74: a full node with a backlog of its own lets nothing else cross its row meanwhile

- **State:** open. It came with the fix of [N53](bug-N53-strays-cut-a-row.md), which was worse.
- **Found by:** the attack on that fix.
- **How it showed:** In a row of five full nodes, the third held a backlog that it had accepted. Plain payments took 51 to 81 s from end to end, where they took 18.
- **Cause:** After any load of 16 from its own pool there is no pause, so it answers every crossing itself.
- **Tried:** Nothing yet. It could let every other crossing pass.
- **Test:** The case `endless_own_turns_cut_a_row` is expected to fail.
