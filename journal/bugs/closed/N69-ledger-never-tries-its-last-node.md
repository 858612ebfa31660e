# N69: `ledger.py` gave up before it had tried all its nodes

- **State:** fixed.
- **Found by:** testing of the clients.
- **How it showed:** The first three of four were paused. At each start it ended with status 3 after 45 s, and never asked the fourth.
- **Cause:** It looked at its patience after each request, which takes 15 s at a silent node.
- **Fix:** It gives up only if the node that it would ask next has failed it too. At first it counted failures, and so gave up just as it had found a better node.
- **Test:** The cases `ledger_never_tries_its_last_node`, `ledger_gives_up_having_found_a_sound_node` and `ledger_copes_with_what_earlier_releases_say`, which CI runs.
- **Cost:** It can take 15 s for each silent node to give up.
- **Attacked:** on real nodes; [the list of tests](../../testing.md) has the finds.
