# T284: at one read a second, a follower never came to its end

- **State:** fixed.
- **Found by:** testing of the clients and connectors.
- **How it showed:** Under any traffic, `ledger.py --no-follow` ended with status 3 at a sound node.
- **Cause:** That of [N133](N133-limited-followers-never-list.md), for the listing that shows the end.
- **Fix:** The same. At first it had covered only the listings of a backlog.
- **Test:** The case `no_follow_never_ends_at_one_read_a_second`.
- **Cost:** None.
