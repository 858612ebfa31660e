# W343: once a debtor was back, its creditor's peers gave digests without its backlog

- **State:** fixed. It came with the fix of [T248](T248-restarts-stop-the-peers-denials.md), and was in no release.
- **Found by:** Testing of the fixes of denials.
- **How it showed:** A dialler died after 600 of 3,000 payments, and came back with failing reads. Its listener refused digests. That one's peer gave them, with about 604.
- **Cause:** A debt no longer bound a peer once its debtor could be asked. But only a question for an ID is forwarded to it. The wrong guess was that the new link would soon show the same again.
- **Fix:** For a range, the debt binds until it is covered. A full node is excepted as before, since it never could.
- **Test:** `the_debt_of_a_dialler_that_is_back_stops_its_listeners_peers_digests_until_it_is_covered`, and the case `digest_omits_the_backlog_of_a_debtor_that_is_back`.
- **Cost:** More digests are refused beside restarts: 10.1% in place of 8.0% on one seed of the story of ordinary life.
