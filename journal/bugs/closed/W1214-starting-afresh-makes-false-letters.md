# W1214: starting afresh made dead letters of delivered payments

- **State:** fixed.
- **Found by:** a test of the operator's tools.
- **How it showed:** A healthy node without clients was started afresh under 400 tx/s, and filed about 1,100 of its peer's payments, which the runbook has paid again.
- **Cause:** All that is imported is pledged, and the oldest expire before any comparison can cover them.
- **Fix:** The import says which IDs its source's pledge shows to be delivered. Those are pledged all the same, and make no letter.
- **Test:** The case `starting_afresh_makes_dead_letters_of_delivered_payments`, and `what_an_import_knows_to_be_delivered_is_no_dead_letter_however_much_it_is`.
