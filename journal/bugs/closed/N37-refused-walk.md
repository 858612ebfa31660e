# N37: after one refusal, a walk pulled the same orphans for ever

- **State.** Fixed.
- **Found by** testing from outside. It was reproduced on `9969ad98` with `audit/cases/refused_walk_pulls_the_same_orphans_for_ever.py`, which has two real nodes and a cut of 20 s.
- **How it showed.** The two sides accepted 34,000 and 3,000 payments under one stamp, each a child of the 64 before it. The smaller side stayed at 15,000 of 37,000, and received 125 MiB a second meanwhile.
- **Cause.** A walk guesses that what the node holds are the peer's first, and starts over if that brings only orphans. One refusal excused every later answer from that test. A second refusal, however much later, dropped the walk, and so did ten seconds of delivering. With that mended it still failed, for [N38](N38-walk-outruns-orphans.md) and [N39](N39-own-pulls-starve-answers.md).
- **Fix.** Only an admission is progress (`repair/claim/walk.rs`). A walk starts over once an answer has brought orphans, or less than half of it was admitted. A refusal shows nothing, and a claim that is part of the way through its slice keeps its place through any number of them, and through a sketch that fails.
- **Test.** `one_stamp::two_chains_under_one_stamp_cross_in_time_though_one_holder_often_refuses`, and that case. `one_stamp::random_heals_end_in_time` draws heals of 10,000 to 200,000 under one stamp.
- **Cost.** A peer that keeps refusing such a claim is asked again every 3 s for as long as it renews it. A node that holds scattered parts of a slice fetches all of it once, a little more often than before.
