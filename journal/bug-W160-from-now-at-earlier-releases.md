# W160: `--from now` can skip payments at nodes of an earlier release

- **State:** open.
- **Found by:** reading, with the fix of [W157](bug-W157-from-now-at-an-earlier-release.md).
- **How it showed:** Two nodes of 0.1.0 are behind a load balancer, and one is 10 s ahead. `watch` takes that one's time to the other, and skips what is paid until then. A slow node whose status is private can start it too late as well.
- **Cause:** Such a node does not know `from=now-MS`, so the follower has to ask for its time in another request.
- **Tried:** Falling back on `from=now` was W157. Starting `max-clock-error` earlier would skip nothing, but give older payments, and has not been tried.
- **Test:** The case `from_now_skips_behind_a_balancer_of_old_nodes` is expected to fail.
