# W1830: a crash forgets what a peer has shown in the last seconds

- **Kind:** Wrong answers
- **Summary:** A node that crashes within 3 s of a peer's announcement or differing hash can deny what it had not fetched, if all holders go for good while it is down. So can one that is stopped, of a hash alone.
- **State:** open. It is what the fix of [W1474](../closed/W1474-clean-stop-forgets-an-announcement.md) has left, and 0.3.0 has it too. The promise excepts only one sync.
- **Found by:** reading, during that fix.
- **Cause:** What is in flight is not saved. An announcement is after 1.5 s, or at once if it does not fit in the window, and after 3 s in a heavy or late flood. A hash is after 3 s.
- **Tried:** Saving each hash at a stop [doubled the digests that are refused](../../decisions/gaps-at-a-start.md), since the next run can seldom match one.
  Saving each announcement would take two syncs for each batch of the flood. Doubting those seconds after each crash would leave a lasting gap for each peer that does not return.
- **Test:** The case `crash_forgets_a_small_announcement`.
