# W160: `--from now` could skip payments at nodes of an earlier release

- **State:** fixed.
- **Found by:** reading, with the fix of [W157](W157-from-now-at-an-earlier-release.md).
- **How it showed:** Two nodes of 0.1.0 were behind a load balancer, and one was 10 s ahead. `watch` took that one's time to the other, and skipped what was paid until then. A slow node whose status is private started it too late as well.
- **Cause:** Such a node does not know `from=now-MS`, so the follower has to ask for its time in another request.
- **Fix:** A repeat is harmless, and a skip is not. The library, `ledger.py` and `wallet.html` start twice `max-clock-error` before that time, since either clock may be out. Without a status they start at the beginning, unless they are answered promptly.
- **Test:** The cases `from_now_skips_behind_a_balancer_of_old_nodes` and `ledger_copes_with_what_earlier_releases_say`; `an_earlier_release_is_asked_from_its_own_time_less_what_has_passed_and_what_two_clocks_may_differ_by` and `or_from_the_beginning_if_it_has_been_paused_too`.
  Those two replace tests that pinned the old starts. No test has the wallet's fall-back.
- **Cost:** At an earlier release, a follower that is not answered at once is given four minutes of older payments, or the whole pool if the status is private.
- **Attacked:** on real nodes; [the list of tests](../../testing.md) has the finds.
