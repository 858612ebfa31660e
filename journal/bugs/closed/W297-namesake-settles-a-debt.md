# W297: a node with a dead peer's key got that peer's backlog denied

- **State:** fixed, if the two have run at the same time.
- **Found by:** Testing of what the documents mention and the list of bugs did not.
- **How it showed:** Two listeners had one `key-file`, and one was killed in the middle of a backlog. A second later a node that dialled both called three quarters of that backlog absent.
- **Cause:** The same key was proof of identity, so the other passed for the holder, back without its payments.
- **Fix:** A listener already tells its uptime and its folder's name. A debt now keeps those, and when its debtor last answered. A peer with another folder or place that was running by then is not its next run, whatever its key.
  A node that only dials tells no uptime, so its key counts unless both its place and its pseudonym differ.
- **Test:** `evidence::a_node_that_ran_beside_the_debtor_with_the_same_key_settles_nothing`, the control after it, and the case `twin_with_the_same_key_settles_a_debt`.
- **Wrong guesses:** An answer that had waited out the node's own pause was dated too late, so a wiped debtor passed for another node. Such answers no longer count.
  The test also overruled an equal place at first, which left a debt unsettled after the node's clock had been set back.
- **Cost:** A node that only dials, and is back from a reboot at another IP address or with an empty folder, no longer settles its debts by its key.
- **No fix is possible** for a copy that is started only after the debtor's last answer, or within a second before. That is just what a move to a new machine looks like.
