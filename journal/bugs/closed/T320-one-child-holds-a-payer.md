# T320: one child in a hundred kept a whole payer from its second node

- **State:** fixed. The fix of [T307](T307-spare-spoils-a-relayed-chain.md) brought it to the default of `until`.
- **Found by:** testing of the fixes for clients.
- **How it showed:** Under a limit, 550 to 1,550 of 4,000 payments grew too old, though 98% had no parent.
- **Cause:** One pending parent made a whole batch a chain.
- **Fix:** It takes half of the batch, in all three clients.
- **Test:** The case `a_few_children_keep_a_payer_from_its_second_node`.
- **Cost:** The links of a chain among mostly other payments can be paid for up to three times.
