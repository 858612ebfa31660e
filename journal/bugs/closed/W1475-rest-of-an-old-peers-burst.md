# W1475: the rest of a burst from a dead peer of 0.2.1 was denied

- **State:** fixed. It came with [the new evidence](../../decisions/all-that-was-shown.md), so no release has it.
- **Found by:** a test of the fixes to the pledge and the gaps.
- **How it showed:** A gateway of 0.2.1 accepted 5,000 payments, announced the first over a thin line, and died. Once wallets had sent those again, its peer called the last thousand absent.
- **Cause:** The gap of an announcement ends when its members arrive. The ground for a burst without a claim, which lasted until the peer's return, was deleted as replaced.
- **Fix:** If a peer makes no claim, and a submission that it has announced is lacking, only its return ends that gap. That holds from the burst's first moment, where 0.3.0 took 2.5 s.
  A newer peer that dies in the second before its first claim has shown nothing of the rest, so nothing of that is owed.
- **Test:** The case `burst_of_a_dead_0_2_1_is_denied_once_its_start_is_back`, and `protocol: the_rest_of_an_unclaimed_burst_is_not_denied_once_its_start_has_come`.
- **Cost:** A gateway of 0.2.1 that dies for good under load more often leaves a lasting gap of a few seconds.
