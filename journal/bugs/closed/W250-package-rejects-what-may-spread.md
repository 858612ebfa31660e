# W250: the packages call a payment `Rejected` that a node holds

- **State:** fixed.
- **Found by:** following the packages' READMEs on a real node, while its customers' file changed.
- **How it showed:** A payment was accepted, and ended as `Unconfirmed`. The wallet passed it to `submit_transaction`, as it is told to. Its token had been withdrawn meanwhile, so it got `Rejected`, which promises that it will not spread. A user who pays again then pays twice.
- **Cause:** A submitter took "every try was refused" for "never accepted", though it knows only its own tries.
- **Fix:** Only a payment that `submit` has just made is `Rejected` for a refused request. Any other is `Unconfirmed` at once, with the node's reason.
- **Test:** `what_may_have_been_sent_before_is_not_rejected_for_a_token`, in `clients/tests/one_node_dies.py`. It was seen to fail with the Python package as it was.
- **A second way:** A node accepted part of a batch without a receipt, and then refused the request that brought another member's ancestors. That counted as a refusal of the batch. Now the batch's own answers are recorded first. The test is `a_refusal_of_ancestors_rejects_nothing_that_was_accepted`.
