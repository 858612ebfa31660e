# W1475: the rest of a burst from a dead peer of 0.2.1 is denied

- **Kind:** Wrong answers
- **Summary:** If a peer of 0.2.1 dies amid a burst, and what it had announced then comes from elsewhere, the rest of the burst is denied. So is that of a peer which dies before its first claim.
- **State:** open, and no fix has been tried. 0.3.0 refused beside 0.2.1. It came with [the new evidence](../../decisions/all-that-was-shown.md), which cured more than it brought.
- **Found by:** a test of the fixes to the pledge and the gaps.
- **Cause:** By reading. The gap of an announcement ends when its members arrive. The ground for a burst without a claim, which lasted until the peer's return, was deleted as replaced.
- **To try:** Bring that ground back for a peer that has made no claim.
- **Test:** The case `burst_of_a_dead_0_2_1_is_denied_once_its_start_is_back`.
