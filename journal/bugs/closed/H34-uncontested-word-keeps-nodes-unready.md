# H34: a word that nobody contested kept nodes out of service

- **State:** fixed. It came with the fix of [W48](W48-backlog-that-comes-by-other-peers.md).
- **How it showed:** In stories of 3 to 6 honest nodes. All filled, the last to do so left for good, and the others were given room and restarted. None was ready 90 s later, though nothing was coming.
  Without W48's second rule all were ready, and unverified. Under a heavier load only some stayed unready.
- **Cause:** Full nodes doubt, so that rule believed the holder's word. Its debt was then kept as one of which something had been delivered. While no peer is whole, such a debt keeps a node unready until it expires.
- **Fix:** The rule stops denials and leaves a debt as before, but that is kept as a mere claim. So the node is ready after 30 s, and denies nothing that it may lack.
- **Test:** `nor_a_network_that_was_full_and_is_restarted_without_the_holder` and `but_that_word_alone_does_not_keep_the_node_out_of_service`.
- **Cost:** None is known.
- **Attacked:** With 143 random stories of 3 to 5 nodes that fill, lose the holder and get room. Nothing was denied, and all were whole once it was back.
  In 17 some were unready until then. In each of those the holder had withheld while the others fetched from each other what it had shown. See [H35](../closed/H35-claim-passes-for-a-delivery.md).
