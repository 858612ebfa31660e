# N54: two walks through a ferry each passed over what the other end lacked

- **State.** Fixed. It came with the fix of [N43](N43-chain-stalls-at-a-ferry.md), and was in no release.
- **Found by** an attack on that fix.
- **How it showed.** A slice of 6,000 had crossed a full node both ways. Then each end accepted one more there, and neither crossed for 54 s.
- **Cause.** A walk that began at the taker's count was kept after its end. With equal counts it asked for nothing each time, and kept the pages from being used.
- **Fix.** Such a walk is dropped once the giver has nothing after its place, and the slice is judged anew (`repair/ferry/route.rs`).
- **Test.** `ferry_routes::walks_that_have_ended_do_not_pass_over_what_either_end_gains_later`; `audit/cases/two_walks_pass_over_what_is_lacking.py`.
- **Cost.** A large slice in which the ends differ with equal counts is carried whole, once a minute at most.
