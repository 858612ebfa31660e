# T324: a dialler with one peer and a wrong clock is ready late after an outage

- **State:** fixed, and it was no regression: see the last section.
- **Found by:** the audit, when no time was left to find which.
- **How it showed:** In `spanned`, a bridge's node has one link, a clock that is 70 to 119 s out, and 2,000 payments a second. After it had been full or cut off, it was not ready within 30 s in three runs of three. `58c51d32` passed both its runs, one of them beside a failing one. The trial took 191 to 201 s in place of 142 and 163.
- **Cause:** Not traced. The suspects are the fixes of [T304](T304-carrier-gets-room.md), which has a restarted carrier say for longer that it is full, and of [T293](../open/T293-uneven-line-in-a-heal.md), which changed what a peer may owe.
- **Fix:** None was tried.
- **What is left:** To bisect with `audit/run --trial spanned`, which takes three minutes.
- **Test:** That trial, in which `a linked node becomes ready` is expected to fail. CI does not run it.

## The cause, and the fix

- **Cause:** The *other* bridge. It imported every stamp within 10 s of what a client may use, so with a clock over 110 s out it imported all, and imports are not flooded. While the first bridge's node was unready, that was the only source.
  The listener ran 2 s behind it, pulled for ever, and said that it was not whole. So it could vouch for nobody, and the restarted node waited out its 30 s.
- **How it was found:** By reading all three nodes' statuses every 2 s, with the clocks fixed at 70 and -117 s. The source had 4,000 more than the listener, and no unbroadcast payment.
- **Wrong guesses:** That it was a regression. That rule is older than `58c51d32`, and the trial draws its clocks at random; the two runs that passed were not repeated. And that the late node's own clock mattered: in 19 runs without a bridge, it was ready within 7 s.
- **Fix:** A stamp that is ahead needs no margin, since it only gets more timely. One that is behind gets four times as long as the last batch took, and 10 s at most.
- **Not built:** To flood timely imports. A restored backup would push its last two minutes at every peer.
- **What is left:** A listener that only pulls a steady source is still often unready, which is [T300](../open/T300-listener-fed-by-a-diallers-pulls.md).
- **Test:** The case `bridge_near_the_clock_limit_floods_nothing`, and the trial `spanned`.
