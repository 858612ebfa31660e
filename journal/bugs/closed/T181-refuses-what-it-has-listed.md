# T181: a node refuses a payment that it has listed

- **State.** Fixed.
- **How it showed.** At `788cc7cf`, in the trial `storm` of [the record of clients' answers](../../testing.md#checks) on seed 731904. Three nodes with right clocks answered `not_ready` 68 times for payments that they held, and a `wait=` ended after 0.08 s.
- **Cause.** A restart or a cut had left each with two outbound peers, and one of those had just had its clock stepped three hours ahead. Half of the votes make a time credible, so all that the node held was in dispute.
  The stepped peer itself went on serving it, since a node does not count its own step. And a waiter whose payment was admitted during the dispute was given that refusal at once.
- **Fix.** `Keeping` says 2 after a step that no peer has confirmed. A time that only such peers tell puts nothing in dispute, unless it has a quorum. It still makes the node `busy`. A waiter goes on until the dispute or its time is over.
- **Test.** `a_peer_that_is_hours_ahead_puts_payments_in_dispute_unless_it_was_only_stepped_there` and `a_wait_for_what_is_admitted_during_a_dispute_lasts_its_time`.
- **Not taken.** Going by the old flag alone. A peer whose clock is right also keeps what has expired, if this node's earlier word holds it back, and that is a real dispute.
- **Left.** The contract demands the refusal if the peer *started* with its wrong clock. The record of a word does not say that it came from a step, so a restart refuses until that word is outvoted.
