# W102: the status of a ready lone node says that it has not caught up

- **State:** fixed.
- **Found by:** testing of the API.
- **How it showed:** After the README's first command, `/readyz` was 200 and `caught_up` false for good.
- **Cause:** The status passed on the protocol's word, which knows nothing of a network of one.
- **Fix:** It goes by what `/readyz` goes by. A first listener that nobody has dialled is not ready, and still says false.
- **Test:** `node: a_network_of_one_says_that_it_has_caught_up`, and the case `status_of_a_ready_lone_node_says_not_caught_up`.
- **Cost:** None.
