# N52: over long lines a ferry's loads shrank to one payment

- **State.** Fixed. It came with the fix of [N45](N45-ferry-falls-behind.md), and was in no release.
- **Found by** an attack on that fix.
- **How it showed.** Over two lines with a round trip of 550 ms, under one payment a second crossed a full node.
- **Cause.** A load that took over a second was halved, however long the lines were. Each crossing used to begin at 64 again, but now kept what the last had left.
- **Fix.** A load is allowed a round trip to each end on top, and no crossing begins with fewer than 64 (`repair/ferry/crossing.rs`, `route.rs`).
- **Test.** `ferry_routes::loads_do_not_shrink_for_the_length_of_the_lines`; `audit/cases/loads_shrink_to_one_over_long_lines.py`.
- **Cost.** Loads grow on a line whose surveys are slow, up to the same bound.
