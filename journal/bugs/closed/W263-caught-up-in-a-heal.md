# W263: the status said `caught_up` during a heal

- **State.** Fixed. It came with [the new readiness](../../decisions/one-cover.md), and was in no release.
- **How it showed.** A real node said `caught_up: true` with a backlog of 16,977. By reading, a bridge would then have wrapped payments twice, and a checkpoint would have claimed too much.
- **Cause.** Falling behind no longer begins a catch-up, and both went by that alone.
- **Fix.** Neither counts a node that is behind as caught up.
- **Test.** The case `ready_once_the_holder_of_a_backlog_has_died`, for the status. The checkpoint has none.
