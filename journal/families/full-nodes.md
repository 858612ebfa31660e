# Crossing a full node

Payments did not get past a node that had no room, and the nodes beyond it denied them.

**How it went.** The ferry compared a full node's peers for them ([W35](../bugs/closed/W35-denied-behind-a-full-peer.md)). It then met every problem of the ordinary repair again: chains ([N43](../bugs/closed/N43-chain-stalls-at-a-ferry.md), [N55](../bugs/closed/N55-chain-of-a-full-holder.md)), slices that keep gaining ([N44](../bugs/closed/N44-ferry-leaves-a-growing-slice.md)), long lines ([N52](../bugs/closed/N52-loads-shrink-to-one.md)) and plain load ([N45](../bugs/closed/N45-ferry-falls-behind.md)).

**What it taught.** A second mechanism for one job has to learn all that the first has learnt.

**What ended it.** Nodes link round a full peer, or run the ordinary protocol through [a circuit](../decisions/circuits.md).
