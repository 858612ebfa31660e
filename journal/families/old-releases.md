# Peers of an old release

Nodes and clients went wrong beside 0.1.0.

**How it went.** Each fallback for a missing message was weaker than the message ([N36](../bugs/closed/N36-older-peers-keep-a-taker-busy.md), [T84](../bugs/closed/T84-old-seed-passes-for-full.md), [T89](../bugs/closed/T89-last-of-a-large-slice.md), [W202](../bugs/closed/W202-upgraded-listener-does-not-wait.md)). So was each way round the old API ([N60](../bugs/closed/N60-ledger-stays-behind-a-gateway.md), [N61](../bugs/closed/N61-ledger-behind-a-half-upgraded-balancer.md), [W121](../bugs/closed/W121-ledger-stays-with-an-old-node.md), [W182](../bugs/closed/W182-no-follow-ends-at-a-cut-off-old-node.md)).

**What it taught.** A fallback doubles the cases that have to be right, and gets the least testing.

**What ended it.** [Such peers are refused](../decisions/refusing-old-peers.md). Their folders still open.
