# T3: a healthy node turned clients away while its uplink idled

- **Kind:** `busy` without need
- **Summary:** A hiccup on long paths, a cut or full peers can pass for a thin uplink, and bring seconds of `busy`: 29% of answers in the worst simulated run.
- **State.** Partly fixed. A fault that holds up all of a busy node's first hops for over a second, on long paths, can still pass for a line that has turned thin. Three of the test's four hard seeds have 1 to 29% of `busy`.
- **How it showed.** A step in the load of a far listener: 90% of answers were `busy`, and 22% of payments were never accepted. Now none is.
- **Cause.** TCP's slow start passed for a thin uplink. Links were closed, and batches that would never get a receipt held the window shut for 20 s.
- **Fix.** The node waits while receipts come ever faster, or what is held up would leave in 4 s, or peers take nothing. It starts afresh when a first hop's link is lost. The window comes six round trips before any link is closed, and doubles while receipts are prompt.
  When nothing moves, or other receipts are prompt, batches are announced again after 3 s, as fast as the peer has room for them.
- **Test.** `slow_start_on_long_paths_does_not_pass_for_a_thin_uplink`; `a_node_whose_backlog_has_arrived_takes_clients_again`; `a_small_network_is_not_busy_without_cause`. `a_hiccup_on_long_paths_is_no_reason_to_be_busy` is expected to fail.
- **Cost.** A line that is thin from the start is noticed a few round trips later.
- **Failed attempts.** At first, paths that all turned 600 ms longer passed for thin uplinks, and delivery in `long-paths-all.toml` went from 6 s to 18. A longer path also delays the way back, which the node's own queue does not, so that delay now counts as path (`paths_that_turn_longer_do_not_pass_for_a_thin_uplink`).
  More patience after the first late receipt cures some of what is left, but takes a node that is offered eight times its line over 10 s.
- **Attacked:** at 3,500 payments a second in four kinds of network, with hold-ups, cuts, bursts, restarts and pauses of 0.4 to 4 s. Only a pause of every peer, or a restart of the only one, made the node `busy`.
  But it then stayed so for 10 s, of which 6 with everything delivered: peers had dropped announcements, and a batch of 140 kB was given the 9 s that the thinnest line needs. Now it is announced again once a probe finds its link empty, and that takes 5 s (`large_batches_that_peers_have_dropped_do_not_hold_the_window_shut`).
  That rule misfired under `--max-upload`, which was [T31](../closed/T31-capped-bodies-pass-for-dropped.md).

## Since only what waits for the line is counted

[That](../../decisions/busy.md) cured two of the test's four seeds, and took a third from 17% to 4%. The fourth went from 3% to 17%, and has not been traced. One slow link no longer passes for a thin uplink while there is another to try.
In the search of thin lines, one world in eighteen still refuses over 1% of half its line or less. Most have just had a cut or full peers, and several peers then each take a copy of the last seconds. Nothing has been tried for that.

## With the fair rate

[The fair rate](../../decisions/fair-rate.md) leaves the uplink's detector as it was, and the test is still expected to fail. While a node has a limit, late receipts no longer make it close links.

## With one queue

[One queue](../../decisions/one-queue.md) made the test's four seeds worse: 14, 0, 13 and 3% of `busy`, where they had 0, 0, 16 and 1%. In the search of thin lines, 16 of 400 worlds refuse needlessly, as before.

## At `1cf242ba`

The test's four seeds have 0.9, 0, **28.7** and 1.6% of `busy` without cause. The third has doubled, and has not been traced.

## More patience on long paths

A queue was given 14 round trips, where it has 2 to 10 (`0d2d4472`). Of the search's seeds 0 to 299, 17 refused needlessly with and without that, and 37 were late at first against 33.
So it was removed, and was not run on the test's four seeds.
