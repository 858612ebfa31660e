# L86: Under a customer's limit, no client resent a dead node's chain

- **State:** fixed.
- **Found by:** testing of the clients.
- **How it showed:** At 20 payments a second under a limit of 100, about 20 accepted payments of each client never arrived, and nothing more was accepted.
- **Cause:** Ancestors went oldest first, and repeats use the allowance. The lost links came last and got `busy`, which was ignored. Each try began again at the oldest, after the children had used the allowance up.
- **Fix:** All three send the nearest ancestors, and twice as many whenever the node lacks older ones. At a limit they wait and go on behind the last that was judged, and send no children meanwhile. That time does not count against the patience.
- **Test:** The case `lost_chain_is_never_resent_under_a_limit`; the row `chain_dies_at_a_limit` of `clients/tests/faults.py`.
- **Other options:** To remember what a node has accepted and still go oldest first was dropped on paper: 64 MiB of repeats take 800 s at 100 a second, and stamps last 120 s.
- **Cost:** A request for each doubling. While a chain is restored at a limit, that submitter sends nothing else.
