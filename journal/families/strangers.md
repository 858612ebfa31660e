# Strangers who cost too much

A peer or client with no standing took a node's processor, memory or seats.

**How it went.** Orphans stalled the relay ([H3](../bugs/closed/H3-orphans-hang-the-relay.md), [H44](../bugs/closed/H44-early-children-hang-the-relay.md), [H45](../bugs/closed/H45-orphans-of-departed-strangers.md)). Links that never read held memory ([H9](../bugs/closed/H9-deaf-strangers.md), [H47](../bugs/closed/H47-empty-answers-take-memory.md)). Clients without a token locked out those with one ([H12](../bugs/closed/H12-gone-waiters-keep-seats.md), [H13](../bugs/closed/H13-strangers-lock-out-submitters.md), [H46](../bugs/closed/H46-readyz-takes-the-turns.md)).

**What it taught.** A bound on a queue is not enough, since whoever comes first fills it. Each resource needs an account for each party, and one that all strangers share.

**What ended it.** [Windows](../decisions/windows.md) that follow what a peer has delivered, budgets of processor time, and [shares of the room for orphans](../decisions/orphans.md). Many strangers together still cost half a core ([T26](../bugs/open/T26-strangers-splits-take-a-core.md)).
