# W162: a payment that is stamped ahead is denied five links from its holder

- **State:** open.
- **Found by:** the attack on the fixes of [T55](bug-T55-start-among-wrong-clocks.md).
- **How it showed:** Nodes in a line started together. The one five links from the holder denied such payments for 1 to 2 s, in 3 rounds of 12.
- **Cause:** By reading: a doubt's fall from 1 to 0 waits for no offer.
- **Tried:** Nothing.
- **Test:** The case `stamped_ahead_is_denied_five_links_away` is expected to fail, though not in every round.
