# W1402: a saved transaction in the batch made two clients' equal payments one

- **State:** fixed.
- **Found by:** a test of the clients and connectors.
- **How it showed:** Two clients gave equal payloads to one node, under a parent that was stamped ahead. Both got the same ID if the second also sent a saved transaction.
- **Cause:** Only a client's own new payments may go with its tag, so a mixed batch went without one, and was never told `taken`. The Rust client did the same, and also left the tag off a batch in which one payload had been tried before.
- **Fix:** A batch is of one kind. The packages take those that are like its first, less what descends from the others. Rust sends the whole transactions first and the payloads after them, and tags a payload at every try.
  - *Rejected:* to cut the batch where the kind changes, since a program that alternates would get one payment through in each round trip. And to tag everything: a process that sends another's saved draft would make that one stamp its payment anew, and so pay twice.
- **Test:** The case `saved_payment_in_the_batch_makes_equal_payments_one`; `also_among_saved_transactions` in `clients/tests/equals.py`; `only_payloads_go_with_the_tag_though_whole_ones_come_between`.
- **Cost:** Mixed traffic takes two requests for one, and no stream. In the packages, one chain whose links change their kind took a round trip for each change: see [T1600](T1600-mixed-chain-goes-one-at-a-time.md).
