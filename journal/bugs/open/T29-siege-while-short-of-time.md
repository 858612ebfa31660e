# T29: under siege, a node that is short of processor time gets some payments only by the sweeps

- **Kind:** Late payments
- **Summary:** If nearly all its peers withhold payments, a node that is short of processor time waits up to 30 s.
- **State.** Open. They are late, and do arrive.
- **How it showed.** 31 of a node's 32 peers withheld bodies while late stamps were in flight, and it got a processor every 60 to 400 ms.
  In six of nine such stories the slowest payment took 25 to 29 s, and in the others 7 to 8 s.
- **Cause.** Such a node leaves out the pulls that fixed [N15](../closed/N15-late-stamps-hide-a-withheld-payment.md), if the peer's answers queue. A sweep finds the payment once its stamp is 12 s old, and comes round every 12 s.
- **Test.** `glances::and_within_ten_seconds`, which is expected to fail. The test before it shows that they arrive.
- **Failed attempts.** N15's: making those pulls in spite of the shortage, or spacing them, costs a slow network too many exchanges.
  [Comparing first with peers that answer promptly](../../decisions/crowds.md) did not make the test pass either.
- **A related miss.** Without that rule, attackers that also answer 100 to 350 ms late held a payment up for 8.1 s at a node with time to spare, where the stories allow 7.8. With it that is 5.6 s. A node under 300 tx/s, where the rule is off, was not tried.
