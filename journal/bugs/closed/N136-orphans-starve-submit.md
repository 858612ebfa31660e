# N136: under a limit, orphans kept `submit`'s other lines from being paid

- **State:** fixed.
- **Found by:** testing of the clients and connectors.
- **How it showed:** Behind a chain of 1,000 whose root was lost, none of 100 sound lines was paid at 50 a second.
- **Cause:** That of [T266](T266-submit-gives-up-a-shuffled-chain.md).
- **Fix:** The same.
- **Test:** The case `orphans_starve_submits_other_lines_under_a_limit`.
- **Cost:** None. While sound lines get through, orphans still take up to half of the allowance until their patience ends.
