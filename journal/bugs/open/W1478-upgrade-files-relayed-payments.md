# W1478: the upgrade of a killed 0.2.1 makes letters of relayed payments

- **Kind:** Wrong answers
- **Summary:** A node of 0.2.1 that is killed under load, and is upgraded after a `ttl` of downtime, files what it had synced of its last 3 s as dead letters, its peers' payments too.
- **State:** open, since a fix has failed. 290 were filed, and none by 0.3.0. It came with the cure of L1220, a loss.
- **Found by:** a test of the fixes to the pledge and the gaps.
- **Cause:** That release records neither where a payment came from, nor its last second's submissions. A folder in which those were accepted, and reached nobody, has the very same bytes. No peer can be asked once they have expired.
- **Tried:** To end the first pledge at the watermark, since nothing beyond it has had an OK. That is kept, and so is [a bound by its record](../closed/W1800-upgrade-files-an-idle-nodes-payments.md). But the watermark also moves with each segment, and for any peer that asks, so in the case it spares nothing.
- **Test:** The case `upgrade_of_a_killed_0_2_1_makes_letters_of_relayed_payments` is expected to fail.
