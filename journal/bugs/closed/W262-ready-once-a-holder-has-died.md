# W262: a node is ready as soon as the holder of its backlog dies

- **State.** Fixed. It came with [the new readiness](../../decisions/one-cover.md), and was in no release.
- **How it showed.** Two real nodes had fetched about 4,000 of a peer's 20,000 payments after a heal, when that peer was killed. `/readyz` was 200 within 0.2 s, in both of two runs. On `c1710f9c` and `0fd45181` it stayed 503 for all of 25 s.
  Among twelve nodes, where a whole side died, the others were ready too. They denied nothing.
- **Cause.** Falling behind is no longer an absence, and only an absence waited for a certain debt. `review_if_behind` looked at linked peers alone.
- **Fix.** The node is also behind while a peer that had been delivering has left a certain debt, for up to 30 s.
- **Test.** The case `ready_once_the_holder_of_a_backlog_has_died`.
