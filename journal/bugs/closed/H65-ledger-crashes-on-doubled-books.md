# H65: `ledger.py --sponsored` crashed on books that had a payment twice

- **State:** fixed.
- **Found by:** testing of the clients.
- **How it showed:** Books that had been kept without that flag could not be opened with it.
- **Cause:** It made a unique index of payer and serial number.
- **Fix:** The index is not unique, and the ledger looks a payment up before it books it.
- **Test:** The case `ledger_copes_with_what_earlier_releases_say`, which CI runs.
- **Cost:** None.
