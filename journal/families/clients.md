# Clients and followers

A command or an example gave up, skipped payments, or reported the wrong outcome.

**How it went.** Followers stayed with a node that was cut off or full ([W88](../bugs/closed/W88-follower-stays-with-a-full-node.md), [W90](../bugs/closed/W90-follower-behind-a-balancer.md), [H39](../bugs/closed/H39-ledger-stays-with-a-lost-parent.md)), or began too late ([W131](../bugs/closed/W131-from-now-skips.md), [W148](../bugs/closed/W148-from-now-behind-a-balancer.md)). Wallets said "not done" of an accepted payment ([W94](../bugs/closed/W94-not-done-of-an-accepted-payment.md), [W120](../bugs/closed/W120-status-1-when-an-answer-is-lost.md), [W194](../bugs/closed/W194-wallet-cannot-print.md)). Obeying `missing_parents` link by link ran out of time ([N90](../bugs/closed/N90-chain-dies-with-its-node.md)).

**What it taught.** No answer is not a no. And each rule that a client has to keep was got wrong once in every client.

**What ended it.** [A cursor that is good at any node](../decisions/failover.md), and pages that say whether their node is behind. The rules that remain are in [the packages](../decisions/packages.md), which the examples import.
