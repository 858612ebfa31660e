# H1352: pings that nobody read took memory without bound

- **State:** fixed.
- **Found by:** a test of a node at its limits.
- **How it showed:** 1,000 streams sent only pings, and read nothing. Each took 1.4 MB, and under a limit of 1 GiB the node aborted after 10 to 14 s.
- **Cause:** The answers to pings were entered as loans, but nothing on their path looked whether there was room, or called a loan in.
- **Fix:** A stream keeps only the number of pings that it owes an answer, as for [refusals](H1351-refusals-on-streams.md).
- **Test:** `while_memory_is_short_pings_and_refusals_are_written_one_small_piece_at_a_time`, and the case `unread_pings_take_memory_without_bound`, in which the node now takes 89 MB.
