# H14: submissions were taken and never answered

- **State:** fixed.
- **How it showed:** at a clean stop, a batch with an early child got no answer, and clients with `until=relayed` lost theirs
  in a race. Clients that closed their sending side never got one.
- **Cause:** the API's thread ended with the handover, whatever was unwritten, and a child may wait longer than a stop lasts.
  Hyper took a closed side for a client that had gone.
- **Fix:** a stop ends the children's waits at once, with `busy`. After the handover comes a last call: waiters and uploads
  hear `busy`, and each connection is closed once its answer is written, while the driver takes leave of its peers. For
  closed sides, see [H12](H12-gone-waiters-keep-seats.md).
- **Test:** `a_stop_answers_everyone_who_has_asked`, `a_client_that_has_closed_its_side_is_answered`.
- **Cost:** a stop waits 50 ms more, 150 ms with idle connections, and half a second with one that has stalled, all within
  its 5 s.
- **Failed attempts:** giving up once no connection had ended for half a second left 2,130 of 15,000 waiters unanswered,
  since none ends before all have had a turn. Any answer now counts as progress.
- **Attacked:** twelve stops under 60 clients that pipelined, waited for receipts or closed their side, four beside a frozen
  peer. All that was held had been answered `accepted`, and nothing else.
  `audit/cases/stop_leaves_a_crowd_of_waiters_unanswered.py` now tests the 15,000 waiters: under half are answered if only
  connections that end count as progress.
