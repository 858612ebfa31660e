# T46: a thin uplink could go unnoticed for as long as the load lasted

- **State:** fixed. What is accepted before it is noticed can still be late, which is [T2](../open/T2-accepted-before-noticing.md).
- **Found by:** the attempt at T40.
- **How it showed:** In stories, a node refused nothing though it was offered 13 to 60 times its line: if its only peer had been full when the load began, or if each payment took the line 3 s.
- **Cause:** That of [T76](T76-cap-is-never-noticed.md). Also, the silence while one large payment crossed passed for a cut, which wiped the evidence.
- **Fix:** That of T76. While receipts come late, silence is borne for as much longer as the thinnest line takes over the payment.
- **Test:** `and_if_that_peer_was_full_before_the_load_began` and `and_if_each_payment_takes_its_line_seconds`, in `thin_uplinks.rs`.
- **Cost:** A node that is `busy` with the largest payments stays so for 4 s longer after a silent cut.
