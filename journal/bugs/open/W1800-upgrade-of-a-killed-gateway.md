# W1800: the upgrade of a killed gateway of 0.2.1 files its peers' last payments

- **Kind:** Wrong answers
- **Summary:** A node of 0.2.1 that is killed within 3 s of an OK, and is upgraded after a `ttl` of downtime, files its peers' payments of those seconds as dead letters too.
- **State:** open. It is what is left of [W1478](../closed/W1478-upgrade-files-relayed-payments.md).
- **Found by:** reading that fix for its limits.
- **Cause:** That release records neither where a payment came from, nor its last seconds' submissions. A folder in which all of those were accepted, and reached nobody, has the very same bytes. No peer can be asked once they have expired.
- **Not built:** To file none, which is what 0.3.0 does. That is the loss L1220.
- **Test:** The case `upgrade_of_a_killed_gateway_of_0_2_1_files_peers_payments` is expected to fail.
