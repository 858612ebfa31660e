# One budget for what is buffered for clients

**Status:** current. The code is `crates/node/src/limiter/memory.rs`, `api/chunk.rs` and `api/stream/outlet.rs`.

## The problem

The limiter entered memory in its ledger *after* it was taken, and got it back by hanging up on clients that had stalled for a second. In that second thousands of clients could each take their fill.
So one customer with the lowest limit ended a node of 1 GiB in 2 s ([H1351](../bugs/closed/H1351-refusals-on-streams.md), [H1352](../bugs/closed/H1352-unread-pings.md)), and so did honest followers ([H1353](../bugs/closed/H1353-followers-of-a-large-payment.md)).

## The rule

Memory is borrowed before it is taken. A connection may have one answer of up to 2 KiB without that, as part of its seat. What happens without room depends on what can still be done:

| For | Part of the budget | Without room |
|---|---|---|
| A batch or a part of a stream, with its answers | 64 to 256 MiB | `busy`, before any work |
| The lines that say so on a stream, and pings | None | Only their indices are kept, and they are written as the client reads |
| Chunks of a feed, and pages | 8 MiB in large chunks, then up to 24 in chunks of 16 KiB | Chunks of 2 KiB |
| A large body, a lookup or a digest | Up to 32 MiB, with those | It keeps nothing, waits in line, and is read or written again |
| The status and the metrics | 8 MiB | The same |
| A wait for receipts | 8 MiB | `relayed: false` |

Sets of keys, and the IDs of lookups under way, already took their room first. They keep the limits that the manual gives.

## The options

Only the chosen ones were built. The figures for the others are worked out.

| Option | Why not |
|---|---|
| One pot for all purposes | Readers could make submitters hear `busy`, and take the metrics from the operator who wants to know why |
| End a stream with one `busy` line when there is no room | An honest gateway would lose its stream in each overload, and all would come back at once |
| Stop reading it until the refusals are sent | A client that writes its whole window before it reads would hang. The manual promises 1 MiB |
| Refuse by whole lines only while the client reads | 2,000 streams take 400 MB before any shows that it does not |
| Only wait for room for a long line | 32 MiB are 380 lines. 10,000 followers at 50 kB/s would take 45 s for one payment, and slower ones would have each other hung up on for ever |
| Only share the long line | Followers that catch up are each at another payment |
| Send a long line in pieces, and read it again for each | Thirty reads of 64 kB for each line and follower, and the payment may expire half way |

So a large body is shared, which serves the honest crowd, and the wait is for whatever is left.

## Not measured

Its processor time has not been set beside 0.3.0's in builds of one kind. A feed now waits for each chunk to be sent before it makes the next, which is one more poll of its connection, and a submission has one more allocation.

## Wrong guesses

- That small chunks could be entered in the ledger like others. 17,900 of them are more than the budget, so a large one would never have had its turn.
- That a customer at its share could have anybody's overdue loans called in, and that a line shows by its lock. Those were [T1364](../bugs/closed/T1364-share-ends-anothers-upload.md) and [W1365](../bugs/closed/W1365-relayed-false-at-once.md).
- That the search for a loan to call in was cheap. It went through all loans at each request while memory was short. It now rests for 10 ms after it has found nothing.
