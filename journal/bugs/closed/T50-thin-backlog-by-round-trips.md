# T50: a thin backlog came at 256 slices a round trip

- **State.** Fixed. Two hours of it, from one peer over 300 ms, took 44 s until [one walk](../../decisions/one-walk.md) kept a window ahead of the pulls. That also replaced the comparisons by counts below.
- **Found by** testing of delivery.
- **How it showed.** An hour of 16 payments a second, 5.6 MB, took 68 s over a round trip of 300 ms.
- **Cause.** Each pull booked room for 32 more than expected in every slice, so no second could be open beside it. With that mended the node ran out of claims, since each comparison described again what had been claimed already.
- **Fix.** No such room is booked for a slice with under 8 (`repair/pulls/source.rs`). While a backlog is that thin, comparisons by counts follow each other, reach four times as far, and pass over what the peer has claimed.
- **Test.** `large_backlogs::a_backlog_that_is_spread_thin_comes_in_several_pulls_at_once`, and the next; `audit/cases/thin_backlog_comes_256_slices_a_round_trip.py`.
- **Cost.** Several suppliers of a thin backlog each describe more of it, at 7 bytes a slice.
