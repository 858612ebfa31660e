# N68: with `submit --whole`, a line that failed for itself cost the sound ones behind it

- **State:** fixed.
- **Found by:** testing of the clients.
- **How it showed:** Five of 1,000 lines named a parent that nobody had, and 624 others were refused as too old. At a node that was cut off, one old stamp ended the input.
- **Cause:** Answers are printed in order, and those that waited for that counted among the 64 under way. So each such line stopped the input for the whole patience. And the `busy` that stands for `clock` passed for a node that serves nobody.
- **Fix:** Up to 250,000 answers may wait. A line that a node has turned down for itself stops counting, up to 512 of them or 256 KiB. Its failure does not end the input, nor does that `busy`, nor any failure of a line that a later one has overtaken.
  That was not enough for a chain of 1,200, or for 40 lines of 60 kB, since a node tells of a missing parent only after 8 s. So there is a second lane for lines that are held up (`pipes/lanes.rs`).
  Their descendants go there at once. While there are any, so does a line whose parent a look-up does not find.
- **Test:** The case `submit_whole_bad_line_costs_the_rest`, also with `--cut-off`, `submit_whole_stale_chain_costs_the_rest`, `submit_whole_long_stale_chain_costs_the_rest` and `submit_whole_few_large_lines_cost_the_rest`; `nor_do_lines_that_wait_for_their_parents_hold_up_those_behind_them` and the next.
- **Cost:** 40 MB if 250,000 IDs wait, and over 200 MB if those are all refusals. If it is killed, more may have been accepted than it has printed. Whole transactions can safely be sent again.
  Up to 64 MiB wait for the second lane, or 16,384 lines. Beyond that it reads no faster than they are answered.
- **Attacked:** on real nodes; [the list of tests](testing.md) has the finds.
