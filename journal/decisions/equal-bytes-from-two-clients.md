# Equal bytes from two clients are one transaction

**Status:** current.

**Problem.** Since [W272](../bugs/closed/W272-equal-payloads-become-one-payment.md), one client stamps equal payloads a millisecond apart. Two clients can still make the same bytes, and both are told `accepted`.
That takes equal payloads and parents, and either the same millisecond or a parent whose stamp is ahead of both clocks. The second can last for as long as `max-clock-error`, so two runs of `submit` in a row can meet it.

**Choice.** That is no bug, and stays.

- The same bytes are the same transaction, wherever and however often they are submitted. Every retry and failover rests on that, and a node cannot tell a second client from a retry.
- Each answer is true: those bytes are synced, have that ID, and reach every node.
- No ledger loses a payment by it. A payment that was wrapped anew has two IDs, so a ledger must count by what is in the payload. It books two equal payloads once, whether they come as one transaction or as two. Two payments must differ in their payloads, as by a serial number.

W272 was a bug because one client promises a transaction for each call, and knows what it has made. [The guide](../../docs/developers.md#what-the-clients-do) promises nothing of the kind across clients.

| Other option | Why not |
|---|---|
| A nonce in the envelope | The format has no such field, and wallets are written against it |
| A nonce in the payload | That is the user's signed payment |
| A random offset of the stamp | It makes a merge rarer and not impossible, and uses up the allowed clock error |
| The node says that it is a repeat, and the client stamps anew | A request that a proxy has sent twice looks the same, and would become two transactions. Two nodes can also each be the first |

All were judged by reading, and none was built.
