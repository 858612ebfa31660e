# N68: with `submit --whole`, a line that failed for itself cost the sound ones behind it

- **State:** fixed.
- **Found by:** testing of the clients.
- **How it showed:** Five of 1,000 lines named a parent that nobody had, and 624 others were refused as too old. At a node that was cut off, one old stamp ended the input.
- **Cause:** Answers are printed in order, and those that waited for that counted among the 64 under way. So each such line stopped the input for the whole patience. And the `busy` that stands for `clock` passed for a node that serves nobody.
- **Earlier fix:** Up to 250,000 answers may wait. A line that a node has turned down for itself stops counting, up to 512 of them or 256 KiB. Its failure does not end the input, nor does that `busy`, nor any failure of a line that a later one has overtaken.
  A node tells of a missing parent only after 8 s, which was still too slow for a chain of 1,200. So the descendants of such a line take a lane of their own (`pipes/lanes.rs`), in the order of the input.
- **Its cost:** 40 MB if 250,000 IDs wait, and over 200 MB if those are all refusals. If it is killed, more may have been accepted than it has printed. Whole transactions can safely be sent again.
  Up to 64 MiB wait for the second lane, or 16,384 lines. Beyond that it reads no faster than they are answered.
- **Tried:** While any line was held up, parents were looked up first, and a line whose parent was not found took the second lane. That case passed. But a sound line whose parent was a moment from arriving then waited behind hopeless ones, while its children used up their patience, and up to 1,999 of 2,000 were refused. So it was taken out.
- **Attacked:** on real nodes; [the list of tests](../../testing.md) has the finds.
- **Fix:** [One batch at a time](../../decisions/submit-in-batches.md), with `wait_for_parents=false`. A line that is turned down for itself is set aside, and costs the others only its bytes. The lanes are deleted.
- **Test:** The cases `submit_whole_few_large_lines_cost_the_rest`, `submit_whole_bad_line_costs_the_rest`, both `submit_whole_*stale_chain_costs_the_rest`, `sound_parent_waits_behind_a_stale_chain` and `long_chain_overflows_the_slow_lane`; `nor_do_lines_that_wait_for_their_parents_hold_up_those_behind_them` and the next.
- **Cost:** Beyond 64 MiB of such lines it reads no faster than they are answered.
