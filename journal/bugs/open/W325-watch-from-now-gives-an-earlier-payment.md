# W325: a follower from "now" gives a payment that was accepted just before it was made

- **Kind:** Wrong answers
- **Summary:** A follower from "now" can give a payment from just before it was made, unless a node has fixed its start, as with `watch --position`. After a move to another node it can give some from minutes before. It skips none.
- **State:** open only for the time that the first answer takes on its way back. The fix of [N91](../closed/N91-follower-from-now-skips-its-first-moments.md) caused it.
- **Found by:** testing of the clients' fixes.
- **How it showed:** After `tidewire submit`, `tidewire watch --from now` gave that payment in 12 of 20 runs. With 0.3 s between them it gave none.
- **Cause:** All three clients start early by a margin, so that a request's time on its way skips nothing. That is 20 ms, or about as long as the follower has waited for its first answer.
- **Fix:** Pages and streams say what time it is at the node. The client knows how long before that answer's arrival it was made, and leaves out the admissions that are certainly earlier. The packages' margin no longer grows with the time that the follower lay unused.
  - *On the way:* the driver read its clock once for a whole turn of submissions, so one could be dated before it had come. The margin had hidden that. It now reads the clock for each.
  - *Rejected:* a second request with `from=MS`, since behind a load balancer another clock would answer it. And only a tighter margin, which takes more requests and leaves three times the doubt.
  - *It made three bugs,* which testing of the fix found: N126, N127 and N130.
- **What is left:** The client gets the same answer at the same moment whether the request or the answer was slow. In the first history the payment came after the follower was made, and to leave it out would be N91 again. The packages leave out only within their first page of 1,000, since behind a balancer the second may be another node's. And the browser's wallet, which cannot read a stream's headers, keeps its margin of a second.
- **Tried:** to tell those two histories apart by the clocks, with a real node behind a line that delays. In ms from the follower's start, in two runs:

  | The payment is accepted at | Request, answer | The node's clock | The answer comes at | Its `time_ms` | `admitted_at_ms` |
  |---|---|---|---|---|---|
  | -100, and must be left out | 200, 200 | Right | 414, 425 | 212, 223 | -92, -96 |
  | +100, and is owed | 400, 0 | 200 behind | 425, 418 | 224, 217 | -89, -87 |

  The client sees the same, within the noise. A rule that believes both clocks passes the case, and skips the second payment for a clock error of 0.2 s, where two minutes are allowed. So nothing was changed.
- **Another witness:** A call that returns once the node has answered leaves no doubt: `position_now` in Rust, `watch --position`, `begin_now` and `beginNow`. "Now" cannot be made to mean that, since programs make a follower and pay at once. The case is `distant_follower_starts_where_its_node_says`.
- **After a move:** The new node gives whole ranges of stamps in which it differs from the cursor. To leave out what it had admitted before the start was rejected by reading. The first node may have admitted such a payment only after the start, as after a partition,
  and then it is owed: workers that hand over at "now" would lose it. Only the first node knows which, it may be dead, and a cursor has no room for its IDs. A repeat is the lesser harm.
- **Test:** The case `watch_from_now_gives_an_earlier_payment`; `what_the_answer_shows_to_be_earlier_is_left_out_but_nothing_after_the_start`; `nor_is_it_earlier_though_the_first_request_is_slow` in `clients/tests/reading.py`. The case `distant_watch_from_now_gives_an_earlier_payment` is expected to fail.
- **Cost:** 24 bytes for each page, and a reading of the clock for each group of submissions.
