# H102: one GET of a mistyped ID ended the digests of a node and its peers until expiry

- **State:** fixed.
- **Found by:** Testing of the answers.
- **How it showed:** A GET of a real ID with its last digit changed gave 503 "it exists". All three nodes then refused digests and whole listings, also after 60 s and after a restart; 2 of 2 runs.
- **Cause:** A question and its proof cover only the slice and 16 of the 32 bytes of the hash. The node believed the "yes", and saved the ID that the *client* had given as a name.
- **Fix:** If the pool holds another ID with that slice and those bytes (`Pool::holds_lookalike`), the proof is of that one, and the answer is 404. A name of such an ID ends once the real one is held. That also clears those that `16d6c9c3` has saved, and a peer that still tells of one stops no digest.
- **Test:** `a_mistyped_id_is_absent_and_stops_no_digest`, `one_that_is_asked_for_before_the_payment_has_come_is_awaited_only_until_then`; on real nodes, `one_mistyped_id_ends_all_digests`.
- **Cost:** A mistyped ID gets 503 for as long as the real payment has not come. Like reconciliation, this assumes that no two transactions of a slice share 128 bits of their hashes.
- **Failed attempts:** A proof that hashes the whole ID was dropped on paper. Proofs pass unchanged through nodes that forward, so an asker of `16d6c9c3` would have missed a new holder's proof, and denied its payment.
