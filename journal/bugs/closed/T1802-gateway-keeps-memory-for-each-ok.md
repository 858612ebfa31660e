# T1802: a gateway kept 60 to 300 B of memory for each OK, for a lifetime

- **State:** fixed. No release had it.
- **Found by:** a profile of the pledge at a busy gateway.
- **How it showed:** After 34 s at 27,000 payments a second, a gateway [had 215 MB](../../decisions/cost-of-the-pledge.md#figures), where 0.3.0 had 109. At the least rate, a gateway of 7,000 payments a second would have taken 3 GB more within a `ttl`.
- **Cause:** The cure of [W1551](W1551-pause-files-the-whole-pool.md) kept a bit for each position of the log near an OK. A position is not a payment's number, but the offset of its first byte.
- **Fix:** It keeps the runs of own payments, in about 4 B each. A batch is one run.
- **Test:** `it_knows_just_what_was_accepted_or_repeated_in_a_few_bytes_for_each_run`.
