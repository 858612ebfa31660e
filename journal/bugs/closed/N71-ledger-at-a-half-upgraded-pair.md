# N71: behind a balancer with both releases, `ledger.py` still stood still in two ways

- **State:** fixed. It was left of [N61](N61-ledger-behind-a-half-upgraded-balancer.md).
- **Found by:** testing of the clients.
- **How it showed:** With one node of each in turn, it read the same two pages for ever. At a balancer that picks at random, it had under half of 80,000 payments after 45 s.
- **Cause:** It kept its place at the new node only after an old one had refused a cursor, and a cursor with one place is not refused. And the request that it then cut short could reach the new node, whose first page took the place of the real progress.
- **Fix:** It keeps the place that it has left whenever an earlier release answers for another node. A node that was not shown its own place is given that back.
- **Test:** The cases `ledger_stands_still_at_a_half_upgraded_pair`, `ledger_stands_still_at_a_random_balancer` and `ledger_copes_with_what_earlier_releases_say`. CI runs the last.
- **Cost:** After a move to an old node, two requests for each page until the end is reached.
- **Attacked:** Only its case was run again. [The list of tests](../../testing.md) has the finds.
