# W329: a dialler from which payments had been fetched stayed a stranger

- **State:** fixed.
- **Found by:** The oracle, once it judged by what linked peers hold (seed 20000466).
- **How it showed:** Payees asked a listener for what its dialler held, and it fetched that. The dialler was then paused, and the listener gave a digest without its other payments.
- **Cause:** A fetch says nothing of a backlog, so it was kept out of all that readiness notes of deliveries. That included the note that the peer has been of use.
- **Fix:** A fetch that is admitted ends its sender's being a stranger.
- **Test:** `a_dialler_from_which_a_payment_has_been_fetched_is_no_stranger`.
- **A second form,** from seed 20010028: any first delivery counted only from the next tick. It now counts at once (`a_late_stranger_is_waited_for_from_its_first_delivery_on`).
- **Cost:** None.
