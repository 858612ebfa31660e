# N19: under a low `--max-upload`, a node answered comparisons and never sent a transaction

- **State:** fixed.
- **How it showed:** In a story, a node beside a holder that was capped at 3 kB/s had none of its 300 payments after 300 s, and so never became whole.
- **Cause:** All messages count against the cap, but only bodies are held back. The node that waited for them kept comparing, and the answers alone took 5 kB/s.
- **Fix:** Other messages count for three quarters of the cap at most, beyond a burst of 2 s. So no peer, honest or not, can take the rest from the bodies.
- **Test:** `large_backlogs::comparisons_leave_a_part_of_the_operators_cap_to_the_transactions`.
- **Cost:** Where the answers alone nearly fill the cap or exceed it, the node sends up to a quarter of the cap more than it did.
- **Attacked:** With real nodes at the lowest limit, 100 kB/s, and 32 peers that catch up. The holder sent 115 kB/s, where it sent 111 before this fix, and the peers got half as many transactions again. [The excess](T21-comparisons-exceed-the-cap.md) is older.
