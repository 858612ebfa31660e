# W346: `submit` named no payment if its output failed

- **State:** fixed.
- **Found by:** testing of the clients and connectors.
- **How it showed:** With its output on a full disk, 100 payments were accepted and no ID appeared anywhere. Ctrl-C on `submit | cat` took the same path.
- **Cause:** The first error in writing returned at once, past the code that names what is unprinted and withdraws drafts.
- **Fix:** It reads no more, awaits the answers of what it has taken, and names all that it has not printed on standard error.
- **Test:** The case `submit_names_no_id_when_its_output_fails`.
- **Cost:** `submit | head` ends only once those lines are answered, and may name thousands.
