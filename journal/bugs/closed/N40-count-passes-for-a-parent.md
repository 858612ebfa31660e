# N40: a count of forgotten orphans passed for their parent

- **State.** Fixed.
- **Found by** testing of delivery.
- **How it showed.** A node was flooded 100,000 descendants of a payment that it had missed, all with its stamp. It then pulled nothing for three minutes.
- **Cause.** It passes over a slice in which its orphans, stubs and forgotten ones are as many as the peer has more. One that is forgotten and comes again is counted twice, so the count covered the parent too.
- **Fix.** A slice in which a parent is awaited is pulled to its end once, whatever the count (`repair/pulls/source.rs`).
- **Test.** `pulls::tests::a_count_of_forgotten_orphans_does_not_pass_for_their_parent_until_that_has_been_looked_for`; `audit/cases/forgotten_orphans_pass_for_their_parent.py`.
- **Cost.** If the parent is lost for good, what has been forgotten in its slice comes once more.
