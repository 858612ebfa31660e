# T1601: a chain with links from another maker went slowly

- **State:** fixed. No release has had it. It came with the fix of [W1402](W1402-saved-payment-hides-equal-ones.md), which was worse, and is what [T1600](T1600-mixed-chain-goes-one-at-a-time.md) had left.
- **Found by:** a variant of T1600's case.
- **How it showed:** A second submitter wrapped every second link. At a node 50 ms away, with a clock error of 20 s, 758 of 1,000 ended `Outdated` in Python, and 730 in TypeScript. The same goes for links from `Transaction.wrap`, and for those that were wrapped over 20,000 calls earlier.
- **Cause:** The tag is a header, so it held for a whole batch. New payments need it, and what another client may be sending as new must go without.
- **Considered, and not built:**
  - To leave the tag off such a batch brings W1402 back.
  - To tag what descends from one's own unsent payment makes its maker pay twice, if that sends it at the same moment.
  - To send the batch without the tag, and then its new payments again with it, uses a customer's allowance twice. At a limit the repeat is refused, and equal payments go unnoticed.
- **Fix:** The header may say which members of a batch the tag is for. So the packages no longer split a batch by kind, nor remember what they have wrapped. All 1,000 are paid in 2 s.
  The digits follow a slash in the same header. In a second header, a node of 0.3.0 would have passed them over and tagged every member, and a maker could have paid twice. As it is, it cannot read the number, and tags none.
- **Test:** The case `chain_of_new_and_anothers_payments_goes_one_at_a_time`; `the_maker_of_a_saved_one_is_not_told_that_it_is_taken` in `clients/tests/equals.py`.
- **Cost:** A mixed batch takes a request of its own, and no stream. At a node of 0.3.0 it counts as untagged, so W1402 is there as it was in that release, until the node is upgraded.
  The Rust client still sends each kind by itself. It learns a payload's ID only with its OK, so it has no such chains.
