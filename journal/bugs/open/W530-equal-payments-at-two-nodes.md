# W530: two clients' equal payments can become one transaction

- **Kind:** Wrong answers
- **Summary:** Two clients that give equal payloads the same parents and timestamp get one ID if they use different nodes, if one has had to try again, or if one is a browser. Give each payment a serial number.
- **State:** fixed at one node. Open across nodes.
- **Found by:** a trial of the known losses and wrong answers.
- **How it showed:** In 6 of 40 pairs of simultaneous runs of `submit`, both printed the same ID.
- **Cause:** The same bytes are the same transaction, and the format has no room for a nonce.
- **Fix:** [A tag for each submitter](../../decisions/equal-bytes-from-two-clients.md), by which the node tells the second that its bytes are taken.
- **Why no design closes the rest:** Two nodes that are cut apart must both accept, and neither client can learn of the other. Only the stamp is free, and it has 240,000 values, so any rule for choosing it lets two clients meet.
  A random stamp would make that rarer, at the price of the clock error that payers are allowed. Between linked nodes, the tag could travel with the first hop, but each OK would then wait for the whole network.
- **Tried:** `62827466` has a stamp that is inherited from a parent over 2 s ahead move with the clock, by up to a second, and at half its pace so that the lead can fade. These figures are from the package's own stamping, on made-up clocks:

  | | As it is | The trial |
  |---|---|---|
  | Pairs that become one, of 20,000 within 30 s, under a parent 60 s ahead | 20,000 | 23 |
  | Two clients in the same millisecond | One | One |
  | The lead of that parent's chain after ten minutes, with one client | 0 s | 0 s |
  | The same with two clients whose clocks are 0.3 s apart | 0.1 s | **107 s,** at its cap |

  The wrong guess was that half the pace lets a lead fade. It does by one clock, but each link by a slightly slower one adds most of a second. So one wrong stamp would use up a chain's allowed clock error for good, and the usual form, the same millisecond, would stay. It was removed.
- **Not built:** A nonce by default. In the payload it changes what a ledger reads, and as a further parent it puts a transaction that is no payment into every feed. Nor may a client that has had to try again give way: its rival may be doing the same at another node, and two payments would be three.
  Nor a random stamp that stays within the parent's second, so that no lead can grow. By reckoning it parts 99 pairs in 100 under the first such parent, but a chain reaches that second's end within a few links, and the same millisecond stays.
- **Narrowed since:** [W1402](../closed/W1402-saved-payment-hides-equal-ones.md) and [W1403](../closed/W1403-equal-lines-far-apart.md) were two more ways at one node.
- **Test:** The cases `two_clients_make_equal_payloads_one_payment` and `repeated_request_is_no_second_payment`. `equal_payments_at_two_nodes_become_one` is expected to fail.
