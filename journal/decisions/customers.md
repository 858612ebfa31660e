# Keeping a node's customers apart

**Status:** current. It replaces the validator's queues in [validator](validator.md).

- **The problem.** A node had one token, and its queues served whoever came first. A trial as a user found that one client with bad signatures had 55 to 79% of honest payments refused. A proxy cannot help, since it counts requests: a limit of ten a second let 10,000 payments through.
- **The choice.** A file of customers with scopes and limits. Fairness does not depend on those limits: customers take turns at the validator and the intake, and each may have only less under way than is still free.
- **The number.** Beside 48 connections of forged batches, `c1710f9c` refused 95% of another client's payments. Now none of 10,000 is refused, and p99 is 27 ms.

## Measured

One `payments-node` on two cores. One customer offers 2,000 signed payments a second in batches of ten, for 5 s, and another floods. Neither has a limit. One run each, on a busy machine.

| The flood | Refused by `c1710f9c` | Refused now | p99 now |
|---|---|---|---|
| Forged batches of 1,000, on 16 connections | 70% | 0 | 12 ms |
| The same on 48 | 95% | 0 | 27 ms |
| Valid batches, sent again and again | 44% | 0 | 79 ms |
| Single forgeries, on 3,000 connections | 97% | 1.25% at first, and now 0 | 255 ms |

The last row was a surprise: the flood had more connections than the node had seats, so the honest customer lost its own between two requests. Known clients now borrow the 16,000 seats for waiters while those are free.
A customer with more connections than that still costs others theirs.

## The options

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How to share the validator | One fair queue, from which the workers take their work. It charges the time that a turn took, so a forgery that spoils a batch costs its sender more | A semaphore for each customer in front of the old first-come pool. Each further flooder would still have added to everybody's wait |
| How to share seats and memory | A customer may take more only while it holds less than is free, as switches share a buffer | Evicting the heaviest. What the relay's thread has begun cannot be taken back. Equal fixed parts would have left one busy customer among a hundred a hundredth |
| A batch beyond a limit | Its first members are judged, and the rest get 429 | Refusing it whole never lets a batch of 1,000 through a limit of 100. Taking it on credit lets 1,000 through a limit of 10, and then silences the customer for 100 s |
| The code of a 429 | `busy`, with a member `limit` | A new code. Clients that follow the documents of `c1710f9c` know five, and already do the right thing on `busy` |
| The file | TOML, as the settings are | A line for each customer. Its optional columns would have needed a syntax of their own |

Only the chosen ones were built. The TOML library quotes the faulty line in its errors, which would have put tokens in the log, so the node gives only the line's number.

Repeats cost the validator nothing now: it looks each transaction up in the pool first. That took a flood of repeats from 29,000 to 223,000 a second.
