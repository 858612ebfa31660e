# H123: behind a balancer, the packages spun past their patience

- **State.** Fixed.
- **Found by.** Testing of the clients' fixes.
- **How it showed.** With children going to one node and parents to another in turn, they made 20,000 requests in two minutes. N113's fix caused it.
- **Cause.** A try in which the node took a parent did not count, and a repeat looks the same.
- **Fix.** No payment gets two such tries in a row.
- **Test.** The case `packages_spin_past_their_patience_behind_a_balancer`.
- **Cost.** None.
