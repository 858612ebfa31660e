# H12: one client took all waiters' seats for good, and left

- **State:** fixed.
- **How it showed:** a waiter that sent a blank line behind its request and closed stayed seated.
- **Cause:** hyper notices a close only if it has no unread bytes. And where it does notice, it drops the request, which is
  [H14](H14-submissions-unanswered.md).
- **Fix:** one rule for both. The node watches the socket itself. A client that has closed its side may be gone or may be
  listening, so it is still served, but loses its seat among the waiters at once, and gets 15 s in which nothing is written.
  A reset ends it at once. A waiter with 4 KiB unread counts as closed, since a full buffer would hide its close.
- **Test:** `clients_that_have_gone_leave_their_seats` and its two variants;
  `the_node_does_not_wait_for_ever_for_a_client_that_may_be_gone`.
- **Cost:** a client that has gone can keep an ordinary seat, and a read going, for 15 s. One that only closed its side
  cannot wait longer than that. 15,000 waiters take 285 MB, where they took 234.
- **Attacked:** the tests passed even if the seat was kept, since the wait ends after 15 s anyway.
  `a_waiter_that_closes_its_side_loses_its_seat_before_its_wait_is_ended` does not.
