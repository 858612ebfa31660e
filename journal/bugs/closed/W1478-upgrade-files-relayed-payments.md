# W1478: the upgrade of a killed 0.2.1 makes letters of relayed payments

- **State:** fixed as far as the folder has evidence. The rest is [W1800](../open/W1800-upgrade-of-a-killed-gateway.md).
- **Found by:** a test of the fixes to the pledge and the gaps.
- **How it showed:** A relay of 0.2.1 was killed, and upgraded after a `ttl` of downtime. It filed the 290 payments that its peer had sent in its last 3 s.
- **Cause:** That release does not record which of its last payments were its own, so the cure of L1220 pledged them all.
- **Fix:** Nothing beyond the pool's watermark, or its prepared space, has had an OK. So the first pledge ends there.
- **Test:** The case `upgrade_of_a_killed_0_2_1_makes_letters_of_relayed_payments`, and `a_start_tells_how_far_the_last_run_may_have_confirmed`.
