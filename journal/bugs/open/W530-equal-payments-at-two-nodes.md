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
- **Test:** The cases `two_clients_make_equal_payloads_one_payment` and `repeated_request_is_no_second_payment`. `equal_payments_at_two_nodes_become_one` is expected to fail.
