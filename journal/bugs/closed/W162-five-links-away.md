# W162: a backlog that was stamped ahead was denied three to five links from its holder

- **State:** fixed.
- **Found by:** the attack on the fixes of [T55](T55-start-among-wrong-clocks.md).
- **How it showed:** Nodes in a line started together. The one five links from the holder denied such payments for 1 to 2 s, in 3 rounds of 12. In stories it was 11 of 80 starts, from three links on.
- **Cause:** A node that gains something after its peers have covered it must offer that, or say the greatest doubt again. Above 100 a second it stopped offering, but raised its doubt only for stamps from before its return.
  So a backlog that was stamped ahead did neither. Most of it still came by the repair. Those whose time was passing were left to the flood, and were denied meanwhile.
- **Fix:** Every gain that is not offered raises the doubt, if its stamp could have been accepted before the return (`readiness/gains.rs`).
- **Test:** `protocol: nor_any_of_a_backlog_that_was_stamped_ahead`, and the case `stamped_ahead_is_denied_five_links_away`. In 470 random starts, with 20 to 2,000 such payments, none was denied.
- **Cost:** Those starts took 13.2 s in place of 13.0.
- **Failed attempt:** Offering a recent gain only if it had been open or offered, to save offers. Then 112 of 350 starts denied one.
- **Attacked:** only by running its case again.
