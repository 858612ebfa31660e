# T68: one peer that lies or refuses can stop a node's 404s for as long as it stays

- **Kind:** `not_ready` without need
- **Summary:** One outbound peer that lies or withholds can stop a node's digests while it stays, and its 404s and readiness too, above all if it leaves, at worst until expiry.
- **State:** partly fixed. It came with [one record for each peer](../../decisions/one-record-for-each-peer.md). No answer is wrong, and the node stays ready.
- **Found by:** the review of that change.
- **What you may still see:** Besides the forms below, any peer of a full outbound peer can keep the newest stamps unproven. An outbound one can have a range refused for 30 s by a false hash and a slow answer, and again after each prompt one.
- **How it shows:** In stories. One of only two outbound peers refuses every probe. Or one of any number shows payments while the node has no room, or delivers one old payment, and withholds the rest.
  The node then answers `not_ready` in place of 404s and digests. Expiry used to end the first, and 30 s the others.
- **Cause:** Such a peer looks just like an honest holder whose uplink or disk is in trouble, and what that holds was denied ([W71](../closed/W71-one-peer-renews-for-another.md), [W79](../closed/W79-stalled-holder.md)).
- **Fix:** Expiry ends the first again. A peer that has been mute for a lifetime is written off until it answers, if another does (`readiness/gate.rs`). All that it held when it last spoke has expired, and an honest node that cannot read its disk accepts nothing.
- **Test:** `protocol: one_of_two_that_refuses_for_good_should_not_stop_404s_for_good`. It checks too that the node is ready meanwhile.
- **Cost:** None.
- **Left:** One that has begun to deliver, and withholds the rest. To give up on it after 30 s is just W79. A ban ends it, but for what it has shown.
  `nor_should_a_liar_that_has_delivered_one_old_payment_stop_404s_for_as_long_as_it_stays` was expected to fail. It passes since `92f2aafb`, which renamed it. [What is open](#its-digests) has its own test.
- **Not tried:** Dialling another in its place. A node with only two outbound peers mostly knows of no third, and with more, a mute one is outvoted.
- **Wider since [W48's fix](../closed/W48-backlog-that-comes-by-other-peers.md),** as its cost. Any one outbound peer's claim leaves older stamps unproven for 30 s, or until they expire if it leaves meanwhile. The node hears the same from the only holder of a backlog.
- **Since [the question decides](../../decisions/every-difference.md#leaving-linked-peers-to-the-question),** such a peer stops no 404 while it stays and answers, and both stories that were expected to fail pass. It still stops digests, and 404s once it has left.

## Its 404s can stop while it stays

`one_of_several_peers_that_stays_and_delivers_nothing_is_waited_for_only_for_a_while` passes only with some timings. With no early hedge beside any stream ("Hedge less beside a stream, and keep the flood through a catch-up"),
the node was ready after 33 s, and still gave no 404 after 65. That was not traced.

## Its digests

`nor_should_it_stop_digests` is expected to fail. A round was made to excuse one unfinished peer among three or more, at its end and if that had named nothing.
That did not cure the story. And it left accepted payments out of digests in `a_digest_waits_for_a_slow_dialler` and the story after it, so it was not kept.
