# W94: `submit` said "not done" of a payment that was accepted

- **State:** fixed.
- **Found by:** testing of the clients.
- **How it showed:** One try got no answer in 5 s, the node took it, and the token was replaced before the next. `submit` ended with status 1.
- **Cause:** `Unavailable::is_final` saw only the last round. `--until-relayed` did the same after an OK that it had seen, and so did a `submit` that could not print an ID.
- **Fix:** A failure is not final once any try may have been taken, and all three end with status 3. `wallet.py` and `curl.sh` now end with 3 as well when they cannot tell, and `curl.sh` prints the ID before it reads the payment back.
- **Test:** `a_refused_token_is_not_final_once_a_node_may_have_taken_the_payment`, `a_closed_pipe_ends_reading_calmly_and_submitting_loudly`, and the case `submit_says_not_done_of_an_accepted_payment`.
- **Cost:** None.
