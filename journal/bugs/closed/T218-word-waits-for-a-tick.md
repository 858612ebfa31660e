# T218: a peer's word on the time took effect only at the next tick

- **State:** fixed. Both causes were only read, since neither failure came again.
- **Found by:** the tests of the clocks, on a crowded machine.
- **How it showed:** `a_node_that_starts_hours_ahead_relays_what_it_accepted_and_serves_it_once_two_peers_refute_its_clock` once got 503 just after the second peer had answered.
  And in one of nine runs of `outbox_omits_what_was_not_relayed`, a listener that was stopped just after its first link came back `busy`, as if no peer had told it the time.
- **Cause:** The API heard of a dispute's start or end, and the saver of the first word, only with the next tick, up to 100 ms later. That the node had had a peer was saved at once.
- **Fix:** Both are passed on with the word itself.
- **Test:** `protocol: the_first_word_and_one_that_ends_a_dispute_are_news_at_once` covers only the clock's part.
- **Failed attempt:** 50 stops just after a first link, on two builds without the fix, all saved the word. So the second failure may have another cause.
- **Cost:** None.
