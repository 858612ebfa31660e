# N61: behind a balancer with both releases, `ledger.py` stood still

- **State:** fixed. It was left of [W89](W89-pages-behind-a-balancer.md).
- **Found by:** testing of the clients.
- **How it showed:** With two nodes of 0.1.0 in three, it had booked 1,000 of 30,000 after 45 s.
- **Cause:** It cut its places at other nodes off the cursor for an old node, and so lost those at the new ones too.
- **Fix:** It puts them back on that node's answer.
- **Test:** The cases `ledger_stands_still_behind_a_half_upgraded_balancer` and `ledger_copes_with_what_earlier_releases_say`. CI runs the second.
- **Cost:** Two requests for each page from an old node, until the end is reached.
