# Saying `busy` just when a payment would be late

**Status:** current, but its detectors are superseded by [one-queue](one-queue.md).

- **The problem.** A node [guessed from its receipts](thin-uplinks.md) whether its line was too thin. It could guess wrong for good, either way. And it left to the repair, uncounted, whatever missed its first hop.
- **The choice.** Count only what is waiting for the line, and all of that.
  1. A batch waits until it has a receipt, or an echo shows that it has arrived or was not wanted.
  2. If batches keep waiting for seconds, or the cap holds back seconds of them, clients get a window. The old guess stays only to notice sooner.
  3. While peers pull the node's own submissions over a full line, clients get a ration, and pay for each copy that has to leave.
  4. If a peer is late and does not gain, they get [less still](../bugs/closed/N41-cap-strands-children.md#a-backlog-of-chains-that-several-peers-lack).
- **The search.** `crates/protocol/tests/stories/busy` draws one node with a cap or a thin line, one to six peers, a load of 0.2 to 8 times the line, sizes, chains, and perhaps a cut or full peers. It judges both directions.

| Of 400 worlds, those in which | Before | After |
|---|---|---|
| what is accepted after the first 20 s is late | 70 | 32 |
| what is accepted in those is | 92 | 50 |
| a backlog does not leave in 30 s and four times what the line needs | 10 | 3 |
| over 1% are refused, of half the line or less | 46 | 23 |
| under a third of the line is put to use | 29 | 11 |

Since then it also draws bursts, light loads and strangers, from seed 10,000 on, and judges whether peers ever catch up. What is left is [N26](../bugs/closed/N26-thin-uplink-between-peers.md), [T2](../bugs/open/T2-accepted-before-noticing.md) and [T3](../bugs/open/T3-busy-with-an-idle-uplink.md).

## What was tried

- **Letting pulls go before the flood** made what was new [late](../bugs/closed/T67-history-ahead-under-a-cap.md).
- **Counting what peers did not want as having left** opened the window wide just after a cut.
- **Leaving room for any pull** let history cost live clients.
- **Sending each slice of a backlog to another peer** had them all hold each other's orphans. It goes to the first hop.
- **Staying with one first hop once a search has failed** let slow peers feign a thin line.
