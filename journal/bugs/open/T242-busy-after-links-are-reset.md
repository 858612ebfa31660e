# T242: a node whose links are all reset is `busy` for some seconds

- **Kind:** `busy` without need
- **Summary:** A node is `busy` for up to 3.5 s after all its links are reset, or 12 s if a peer has just told a later time, since it may be waking from a freeze.
- **State.** Open.
- **Found by.** Testing of the tests that were changed.
- **How it showed.** Seven cases that end all a node's links, and then pay, could no longer be set up. That lasts up to 3.5 s, or 12 s if a peer has just told a later time.
- **Cause.** It is the cost of the fixes of [L10](L10-one-wrong-clock.md) and L85: a machine that wakes from a freeze sees just the same, and what it accepts would be lost. The promises were first given an exception for it.
- **Fix.** None. The loss is worse, so those fixes stay.
- **Test.** The case `node_is_busy_after_a_cut_resets_its_link` is expected to fail.
- **In the audit.** `pairs` had 0.1 to 2.1% of `busy` in its last three runs, where 0.1% is allowed. That it is this bug was not checked.
