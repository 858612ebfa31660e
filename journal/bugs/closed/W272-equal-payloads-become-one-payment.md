# W272: Equal payloads became one payment or several, by chance

- **State:** fixed.
- **Found by:** testing of the clients.
- **How it showed:** In all three clients, 20 confirmed payments became from one to a few transactions.
- **Cause:** An ID depends only on the stamp, the parents and the payload.
- **Fix:** Each client, and the browser's wallet, stamps equal contents a millisecond after the last. It remembers at least 100,000 payloads.
- **Test:** The case `equal_payloads_become_one_payment`; the row `burst_outlasts_the_patience` of `clients/tests/faults.py`.
- **Other options:** To give every payment a stamp of its own would limit a client to 1,000 a second, and was not built.
- **Cost:** One client makes at most 1,000 equal payments a second, so that stamps do not run ahead. Two clients can still make the same bytes in one millisecond, which is [no bug](../../decisions/equal-bytes-from-two-clients.md).
