# W296: a first node with an empty folder denied the whole pool

- **State:** fixed.
- **Found by:** Testing of what the documents mention and the list of bugs did not.
- **How it showed:** A listener without a seed came back with an empty folder. Until a peer dialled it, it gave 404s, and short digests and listings.
- **Cause:** With no seed and no record of a peer, it took itself for the first node of a new network, which counted as caught up.
- **Fix:** It cannot tell the two apart, and 503 is right in both. Only a node without `--listen` is a network of one.
- **Test:** The case `wiped_first_node_denies_the_whole_pool`.
- **Cost:** A listener gives no 404, digest or whole listing before it has had a peer. It accepts, and serves what it holds.
