# T299: a chain moved to a spare with a lower limit, and stayed there

- **State:** fixed.
- **Found by:** testing of the clients and connectors.
- **How it showed:** With 100 a second at the first node and 10 at the spare, about 250 of 600 links got through in both packages. Without the spare all took 6 s.
- **Cause:** The fix of [T289](T289-limited-payer-shuns-a-spare.md) barred the node that a chain left for ten minutes, and never compared the two.
- **Fix:** One rule in all three clients replaces that timer. Each remembers the longer waits that each node has lately asked for at a limit. A chain leaves the node that is taking it only for one that has shown no limit, or under half the wait.
- **Wrong guess:** That a timer would do, since a spare has either no limit or the same. This is the third fix of that rule.
- **Not built:** To go back whenever the spare has a limit too, which would shun a spare with a higher one. To count what each node accepts, since a spare spends its first allowance on missing parents.
- **Test:** The case `chain_sticks_to_a_spare_with_a_lower_limit`.
- **Cost:** A spare that is less than twice as fast is not used for a chain.
- **Failed attempt:** The longest wait of ten minutes. Under `bytes-per-second`, one link of 40 kB made the fast node look slow (the case `one_large_link_sends_a_chain_to_a_slower_spare`). One wait now raises the estimate by half at most, and lowers it by a tenth.
