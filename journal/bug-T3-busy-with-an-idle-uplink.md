# T3: a healthy node turned clients away while its uplink idled

- **State.** Partly fixed. Of 24 seeds of the search that were run again with an earlier form of the fix, 12 still had `busy` without cause. Those that were read had a backlog of 0.3 to 24 MB at one node.
- **How it showed.** A step in the load of a far listener: 90% of answers were `busy`, and 22% of payments were never accepted.
- **Cause.** TCP's slow start passed for a thin uplink. Links were closed, and batches that would never get a receipt held the window shut for 20 s.
- **Fix.** The node waits while receipts come ever faster, or the queue would leave in 4 s, or peers take nothing. The window comes before any link is closed, and doubles while receipts are prompt.
  When nothing moves, or other receipts are prompt, batches are announced again after 3 s, and only to a peer that has room for that.
- **Test.** `slow_start_on_long_paths_does_not_pass_for_a_thin_uplink`; `a_node_whose_backlog_has_arrived_takes_clients_again`. `a_burst_on_long_paths_is_no_reason_to_be_busy` is expected to fail.
- **Cost.** A line that is thin from the start is noticed a few round trips later.
- **Attacked:** two holes were found and mended. A backlog that had arrived by the repair was still owed for 7 s, since each receipt put off the next announcement. And the line's pace was averaged over the idle time before a load began.
