# T1601: a chain with links from another maker goes slowly

- **Kind:** Late payments
- **Summary:** In the packages, a chain takes a round trip each time that it changes between `submit` and a transaction that this submitter has not wrapped. Hundreds of such changes at once can make the rest `Outdated`.
- **State:** open. It came with the fix of [W1402](../closed/W1402-saved-payment-hides-equal-ones.md), which was worse, and is what [T1600](../closed/T1600-mixed-chain-goes-one-at-a-time.md) has left.
- **Found by:** a variant of T1600's case.
- **How it showed:** A second submitter wrapped every second link. At a node 50 ms away, with a clock error of 20 s, 758 of 1,000 ended `Outdated` in Python, and 730 in TypeScript. The same goes for links from `Transaction.wrap`, and for those that were wrapped over 20,000 calls earlier.
- **Cause:** The tag is a header, so it holds for a whole batch. New payments need it, and what another client may be sending as new must go without.
- **Considered, and not built:**
  - To leave the tag off such a batch brings W1402 back.
  - To tag what descends from one's own unsent payment makes its maker pay twice, if that sends it at the same moment.
  - To send the batch without the tag, and then its new payments again with it, uses a customer's allowance twice. At a limit the repeat is refused, and equal payments go unnoticed.
- **Fix to try:** A way to tell the node which members of a batch the tag is for.
- **Test:** The case `chain_of_new_and_anothers_payments_goes_one_at_a_time`, which is expected to fail.
