# W1264: `pay` paid empty terms

- **State:** fixed.
- **Found by:** trying the release as a new user would.
- **How it showed:** The program before it in a pipe failed. `pay` signed and submitted nothing, and exited with 0.
- **Cause:** It had its own way to read the input, without `submit`'s check.
- **Fix:** Both read it by one function.
- **Test:** The case `pay_pays_empty_terms`.
