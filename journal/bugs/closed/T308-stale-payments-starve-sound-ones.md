# T308: while a spare was down, stale transactions took all of a limit

- **State:** fixed.
- **Found by:** testing of the clients and connectors.
- **How it showed:** Behind 1,000 saved transactions that were three minutes old, 25 to 50 of 50 sound payments failed in Python. TypeScript held them for its whole patience.
- **Cause:** A stale one ends early only once every node has said so, and kept its place until then. A spare that answered 502 or 401 also counted as having perhaps got the batch.
- **Fix:** What a node has found too old waits with the orphans, which take only the allowance that others leave. A spare whose status gets 500 or more is sent nothing, and a refusal is no doubt.
- **Test:** The case `stale_payments_starve_the_packages_while_a_spare_is_down`. The forms with 502 and 401 have none.
- **Cost:** Behind a backlog at a limit, a stale one may get its last verdict later.
