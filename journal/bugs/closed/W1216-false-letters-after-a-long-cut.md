# W1216: a heal after a long cut made letters of what the peer had fetched

- **State:** fixed, but for the last seconds of a life.
- **Found by:** a test of limits.
- **How it showed:** 94,115 dead letters of a gateway were of payments that its peer held. In the case, 26,200 of the 121,000 that the peer got were.
- **Cause:** Only a comparison that agreed in everything counted, and none does until the heal is over. Beyond 32,768, the pledge could also be narrowed only at its ends.
- **Fix:** Each range counts as soon as it agrees, wherever it lies. In the case that leaves 2,156 of 105,008. By reading, those reach the peer in the last seconds of their lives, which no comparison covers. To ask about each ID before filing it would end that, and was not built.
- **Test:** The case `heal_after_a_lifetime_makes_letters_of_delivered_payments`, and `comparisons_in_the_middle_of_more_than_it_can_list_spare_those_their_letters`.
