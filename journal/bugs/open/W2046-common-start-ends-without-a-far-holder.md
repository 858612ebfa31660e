# W2046: a common start can end without a far holder

- **Kind:** Wrong answers
- **Summary:** After a common start, nodes that have never heard from a payment's only holder can deny it: if the holder links in the start's last seconds, or only through a starved node whose peers keep restarting. 0.3.0 refused there, mostly for good.
- **State:** open. It came with [the end of the common start](../../decisions/common-start.md#what-it-costs). The promises allow it, since a running network answers the same.
- **Found by:** a search of common starts with slow holders: 2 of about 350 fresh worlds, of which the old rule denies in one. And 15 of 400 with `PARTING=1`.
- **Cause:** A doubt can only fall once a node has had its first links, and a peer whose links never last counts as a new one after 30 s. The second rule explains 12 of the 15.
- **To try:** To drop the second rule, and let such a node hold up the start.
- **Test:** `a_common_start_should_wait_for_a_holder_that_links_as_it_ends` is expected to fail.
