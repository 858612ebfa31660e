# N45: a ferry fell ever further behind a usual load

- **State.** Fixed by [circuits](../../decisions/circuits.md), which replaced the ferry. `circuit_loads::so_do_two_in_a_row` failed before. One circuit carries 832 KiB in each round trip of its longest link, so the peak up to 250 ms, and nobody is `busy` beyond that. The rest of this page is of the ferry.
- **Found by** testing of delivery. The search of small worlds found it with large payments (seed 153), and with scattered stamps (323).
- **How it showed.** Over two lines with a round trip of 200 ms it carried 650 a second, so at 2,000 the delay grew by two thirds of a second each second.
- **Cause.** One load is on its way at a time, and takes a round trip to each end. It had at most 256 KiB, and began at 64 payments in every crossing. A crossing also compared only some 500 slices, and always began at the oldest.
- **Fix.** Loads keep their size from one crossing to the next, and grow while they come promptly. Each crossing goes on where the last ended.
  Once a giver's loads have brought something, its crossings are *wide*: eight times the slices, and loads of up to 4 MiB (`repair/ferry/route.rs`, `load.rs`). A link counts those apart from its megabyte.
- **Test.** In `ferry_routes.rs`, the five from `it_keeps_up_with_two_thousand_a_second_over_long_lines` on, of which `so_should_two_in_a_row` is expected to fail; `audit/cases/ferry_falls_behind_a_usual_load.py`.
- **Answers meanwhile.** In `overdue.rs`, a node beyond one or two full nodes whose ferry is too slow denies nothing that is on its way, and [warns its followers](W179-no-overdue-for-what-was-owed.md) of what expires.
- **Cost.** Crossings may have 13 MB on their way, where they had 2.5, and a peer that does not read may have 6 MiB waiting, which is [H76](H76-ferried-load-beyond-the-limit.md).
- **What is left.** A passage of an earlier release refuses a wide crossing, or leaves out part of its load, and no node knows whether one is on the way.
  A taker of that release orders little at a time, by its own code. A row of this release could carry wide loads, but any stranger may ask for a passage, so that would open H76 to all of them. It was not built.
  Nor does any message let a full node make its giver `busy`, short of the alarm for an overload, which would shut clients out whose payments have other ways.
