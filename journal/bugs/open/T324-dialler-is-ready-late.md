# T324: a dialler with one peer and a wrong clock is ready late after an outage

- **Kind:** `not_ready` without need
- **Summary:** A node with one link and a clock that is over a minute out can take over 30 s to be ready after it has been full or cut off.
- **State:** open. One of the fixes after `58c51d32` caused it. Nothing is lost or denied.
- **Found by:** the audit, when no time was left to find which.
- **How it showed:** In `spanned`, a bridge's node has one link, a clock that is 70 to 119 s out, and 2,000 payments a second. After it had been full or cut off, it was not ready within 30 s in three runs of three. `58c51d32` passed both its runs, one of them beside a failing one. The trial took 191 to 201 s in place of 142 and 163.
- **Cause:** Not traced. The suspects are the fixes of [T304](../closed/T304-carrier-gets-room.md), which has a restarted carrier say for longer that it is full, and of [T293](T293-uneven-line-in-a-heal.md), which changed what a peer may owe.
- **Fix:** None was tried.
- **What is left:** To bisect with `audit/run --trial spanned`, which takes three minutes.
- **Test:** That trial, in which `a linked node becomes ready` is expected to fail. CI does not run it.
