# W1261: `pay` named no ID when the outcome was unknown

- **State:** fixed.
- **Found by:** trying the release as a new user would, and tests of the clients and of grants.
- **How it showed:** A node paused, and then accepted the payment. `pay` had exited with 3 and no ID, and at SIGTERM with no word. The payer could only pay again.
- **Cause:** It dropped what the error had sent, and watched for no signal.
- **Fix:** It goes through `submit`'s code ([W1260](W1260-pay-says-not-done-of-an-accepted-payment.md)), and is shown each endorsed transaction before that is sent.
- **Test:** The cases `pay_names_no_id_of_an_unconfirmed_payment` and `commands_tell_what_became_of_a_payment`.
