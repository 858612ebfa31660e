# W2050: a heal after a lifetime makes more letters of delivered payments again

- **Kind:** Wrong answers
- **Summary:** If a busy node was cut off for a whole `ttl`, 5 to 8% of what it had accepted is filed as dead letters though its peer got it in the heal.
- **State:** open, and not traced. It is [W1216](../closed/W1216-false-letters-after-a-long-cut.md) again, by some change since `0b314b36`.
- **Found by:** running that bug's case again.
- **How it showed:** 9,927, 15,317 and 13,233 such letters among about 195,000 payments, on a busy machine, where a twentieth is allowed. `0b314b36` passed beside the last run. Nothing was lost.
- **Test:** The case `heal_after_a_lifetime_makes_letters_of_delivered_payments` is expected to fail.
