# W274: `Follower(follow=False)` ended without a payment that a linked peer had accepted

- **State:** fixed.
- **Found by:** testing of the clients.
- **How it showed:** 11 of 15 readings ended normally without it.
- **Cause:** A node does not check a last page that has admissions within 2 s of anybody's check. The packages took any last page for the proven end.
- **Fix:** After a last page that has admissions, they read the rest as a listing with `follow=false`, which is always checked.
- **Test:** The case `no_follow_ends_without_an_accepted_payment`; `the_end_has_what_a_peer_has_just_accepted` in `clients/tests/reading.py`.
- **Other options:** A member `checked` on pages was dropped on paper: other clients' checks could keep it false for ever. A parameter that demands the check is refused by older nodes. A separate check may go to another node behind a load balancer.
- **Cost:** One more request and check for each reading. A proxy must pass `/v1/admissions`, or the reading ends only in a quiet moment.
