# W301: a node denied the parent that it knew it had lost

- **State:** fixed.
- **Found by:** checking a record of clients' requests against the promises.
- **How it showed:** With the other holder down, a damaged parent got 404, its repeat `clock`, and the digest was whole, while the log named its ID.
- **Cause:** Only the check after damage knew of it.
- **Fix:** The slices of lost parents are in doubt, as those of a file in quarantine are, and peers are told so. The gaps on the disk bring that back after a restart.
- **Test:** The case `node_denies_the_parent_that_it_knows_it_lost`; `the_stamps_of_lost_parents_are_in_doubt_until_they_are_back_even_after_a_restart`.
- **Cost:** No 404 or digest for those slices until the parent is back or has expired.
- **Left:** A lost payment without a child leaves no trace, and is denied once no linked peer has it. To doubt a slice until its count is back was not built: dropping a duplicate lowers the count too.
