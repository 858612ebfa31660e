# W1478: the upgrade of a killed 0.2.1 makes letters of relayed payments

- **Kind:** Wrong answers
- **Summary:** A node of 0.2.1 that is killed, and is upgraded after a `ttl` of downtime, files all of its last 3 s as dead letters, its peers' payments too.
- **State:** open, and no fix has been tried. 290 were filed, and none by 0.3.0. It came with the cure of L1220, a loss.
- **Found by:** a test of the fixes to the pledge and the gaps.
- **Cause:** By reading. A folder of 0.2.1 does not say which of its last payments were its own, so all are pledged.
- **To try:** None is known. A clean stop could be told from a kill, but this is a kill.
- **Test:** The case `upgrade_of_a_killed_0_2_1_makes_letters_of_relayed_payments`.
