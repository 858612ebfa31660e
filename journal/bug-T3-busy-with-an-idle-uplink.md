# T3: a healthy node turned clients away while its uplink idled

- **State.** Open.
- **How it showed.** A step in the load of a far listener: 90% of answers were `busy`, and 22% of payments were never accepted.
- **Cause.** TCP's slow start passed for a thin uplink. Links were closed, and batches that would never get a receipt held the window shut for 20 s.
- **Test.** `slow_start_on_long_paths_does_not_pass_for_a_thin_uplink` and `a_node_whose_backlog_has_arrived_takes_clients_again` are expected to fail.
- **Failed attempts.** [T1's attempt](bug-T1-thin-uplink-never-busy.md) passed both tests. With an earlier form of it, 12 of 24 seeds of the search still had `busy` without cause.
