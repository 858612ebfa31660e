# T2087: lines that a cut-off node cannot relay stall `submit --until-relayed`

- **Kind:** Late payments
- **Summary:** If its node is cut off from all peers, and the spare comes when the lines under way are too old for it, `submit --until-relayed` can answer nothing for its whole `--patience`.
- **State:** open. No fix has been tried.
- **Found by:** a test of the newest fixes to the clients.
- **Cause:** The first node says `accepted` but not `relayed`, and the spare finds those lines too old. [A line is stale](../../decisions/stale-lines.md) only if a node is out of reach, so these never give way.
- **Fix to try:** Count a node that holds a line and cannot relay it like one that is out of reach. The line must still end as one that may spread.
- **Test:** The case `unrelayed_stale_lines_stall_submit` is expected to fail. It showed the stall in two runs of three.
