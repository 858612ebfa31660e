# Bridges

Two bridges made two transactions of one legacy payment, or one dropped it.

**How it went.** The stamp depended on when and where a payment was wrapped ([W92](../bugs/closed/W92-bridge-with-a-clock-a-minute-out.md), [W119](../bugs/closed/W119-right-clocks-double-late-payments.md), [W137](../bugs/closed/W137-healed-payments-come-back-doubled.md), [W189](../bugs/closed/W189-wallet-ahead-doubles.md)), and a wrong clock dropped payments ([L20](../bugs/closed/L20-bridge-and-a-wrong-clock.md)). A bridge also missed its node's restarts ([L19](../bugs/closed/L19-bridge-misses-a-restart.md), [L31](../bugs/closed/L31-slow-answer-hides-a-restart.md)).

**What it taught.** Parties that cannot talk agree only on a function of the payment alone.

**What ended most of it.** [The stamp no longer depends on a clock](../decisions/bridge-without-a-clock.md). The parents still did ([W298](../bugs/closed/W298-bridges-cut-a-chain-at-different-links.md)), through a limit on age that also lost payments ([N98](../bugs/closed/N98-outage-and-a-slow-clock.md)), until [that limit went](../decisions/bridging-old-payments.md). The stand-in forgets nothing, so test beside a legacy node that does: [W300](../bugs/open/W300-child-of-a-forgotten-parent.md) shows only there.
