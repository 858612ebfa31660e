# N45: a ferry fell ever further behind a usual load

- **State.** Partly fixed. It keeps up with 2,000 a second over two lines of 200 ms, but not with the peak, and nobody is `busy` for that.
- **Found by** testing of delivery.
- **How it showed.** Over two lines with a round trip of 200 ms it carried 650 a second, so at 2,000 the delay grew by two thirds of a second each second.
- **Cause.** One load is on its way at a time, and takes a round trip to each end. It had at most 256 KiB, and began at 64 payments in every crossing.
- **Fix.** Loads keep their size from one crossing to the next, and grow to 768 KiB of small payments while they come promptly. A taker orders up to 4,096 from a ferry that has lately brought as many.
- **Test.** `ferry_routes::it_keeps_up_with_two_thousand_a_second_over_long_lines`; `audit/cases/ferry_falls_behind_a_usual_load.py`. `and_with_the_peak` is expected to fail.
- **Cost.** Eight crossings may have 7 MB on their way, where they had 2.5.
- **What is left.** A link may have only a megabyte waiting, and a taker takes one load for each invitation. So more needs several loads on their way, and a change of the protocol. It was not tried.
