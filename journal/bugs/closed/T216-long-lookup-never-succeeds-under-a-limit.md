# T216: The packages' lookup of over 1,000 IDs never succeeded under a limit

- **State:** fixed.
- **Found by:** testing of the clients.
- **How it showed:** 1,001 IDs at 200 reads a second got 429 in 6 of 6 tries.
- **Cause:** The first part ran up a debt, the second was refused, and the first's results were dropped.
- **Fix:** Later parts wait out a 429, up to five times each.
- **Test:** The case `long_lookup_never_succeeds_under_a_limit`; for both packages, `a_long_lookup_waits_at_a_limit_and_goes_on` in `clients/tests/requests_in_parts.py`.
- **Cost:** The call takes as long as the limit demands.
