# N108: a backlog under a limit was `Outdated` for ever

- **State.** Fixed.
- **Found by.** Testing of the clients.
- **How it showed.** At 50 a second, with a `max-clock-error` of 10 s, 545 of 1,500 were paid. The payer submitted each `Outdated` payload anew, as told, and not one more got through in 110 s.
- **Cause.** Both packages sent stamps that had grown too old in their queue. Those used the whole allowance, while the next ones aged in turn.
- **Fix.** A new payment that no node has judged ends as `Outdated` without a request, once it has used 95% of `max-clock-error`. It stays out of the outbox, and its children end alike. A payment is stamped after its wait for room.
- **Test.** The case `backlog_under_a_limit_is_outdated_for_ever`.
- **Cost.** A payment in its last 6 s is given up, though it might just have got through.
- **Considered.** The node's exact limit. Under steady arrivals the head of the queue would always have gone stale on its way. With a margin, a node might still take it as an ancestor, which is why it must not be kept.
- **Missed at first.** A payer that never stops filled the queue again, so most of its payments still failed. Now the room shrinks to 100 when one grows too old, and grows with each that gets through promptly (the case `steady_payer_at_its_limit_fails_most_payments`). Of its first 20,000, those beyond the limit still end as `Outdated`.
