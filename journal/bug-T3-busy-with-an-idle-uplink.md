# T3: a healthy node turned clients away while its uplink idled

- **State.** Open.
- **How it showed.** A step in the load of a far listener: 90% of answers were `busy`, and 22% of payments were never accepted.
- **Cause.** TCP's slow start passed for a thin uplink. Links were closed, and batches that would never get a receipt held the window shut for 20 s.
- **Test.** `slow_start_on_long_paths_does_not_pass_for_a_thin_uplink` is expected to fail.
- **Failed attempts.** Judging the line by late receipts, in three stages, cured the scenarios of T1 and T3. But two simulations of nodes that are short of processor time then failed, so it is not in.
