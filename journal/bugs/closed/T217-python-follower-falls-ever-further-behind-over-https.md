# T217: Python's follower fell ever further behind over HTTPS

- **State:** fixed.
- **Found by:** testing of the clients.
- **How it showed:** From 100 ms away it read 4,200 of 7,000 payments a second.
- **Cause:** Each page of 1,000 took a new connection and a TLS handshake. TypeScript needed a round trip for each.
- **Fix:** After a full page that is not the last, both read up to 16 MiB or 2 s of a listing, and then a page again. If that fails they use pages alone for a minute.
- **Test:** The case `python_follower_falls_ever_further_behind_over_https`; `a_backlog_takes_few_round_trips` in `clients/tests/reading.py`.
- **Other options:** To keep the connection would only move the limit to 140 ms.
- **Cost:** A `Page` can have over 1,000 transactions, and each line of a listing has a portable cursor. [The rates on loopback](../../decisions/six-rules-for-clients.md) are about half.
