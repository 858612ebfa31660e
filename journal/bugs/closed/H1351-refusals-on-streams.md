# H1351: refusals on streams took a gigabyte, and ended the node

- **State:** fixed.
- **Found by:** a test of a node at its limits.
- **How it showed:** A customer that may submit one payment a second sent 25 kB of one-byte frames on each of 2,000 streams, and read nothing. Under a limit of 1 GiB the node aborted within 2 s.
- **Cause:** A stream that found no room still wrote a line of 200 B for each frame. And one that found room borrowed only for its bodies at first, so thousands passed the same check before any had borrowed for its answers.
- **Fix:** A part is charged and gets all its memory in one step, before any work. Of one that is turned away only the indices are kept, and the lines are written as the client takes them. Unread answers count against their customer's share.
  See [the budget](../../decisions/memory-for-clients.md).
- **Test:** `while_memory_is_short_pings_and_refusals_are_written_one_small_piece_at_a_time`, and the case `refusals_on_streams_take_gigabytes`, in which the node now takes 159 MB.
