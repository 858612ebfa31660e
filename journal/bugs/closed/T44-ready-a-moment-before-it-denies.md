# T44: a node is ready a moment before it says what is absent

- **State:** fixed. No answer was wrong.
- **How it showed:** The audit's `wiped` asks a node for an absent ID, and offers it an old stamp, as soon as it is ready. One time in nine it got `not_ready` and `busy`, 0.2 s after the node had logged that it was ready.
  In ten more rounds with a closer watch, all three wiped nodes did so in three, and none in the others. It lasted for 0.04 to 0.4 s.
- **Cause:** Nodes that catch up together are all [unfed](../../../docs/protocol.md#catching-up). Once their doubts have fallen, that number goes round their ring, and falls from 16 by one with each link and tick.
  In a trace of real nodes that took 0.6 s, and the last look often ended sooner. A node that is unfed is ready, and denies nothing.
- **Fix:** A node that is still unfed when its catch-up ends is ready only once the number is 0, or after 2 s. Nothing changes on the wire, nor when it denies.
- **Test:** `nodes_that_catch_up_together_are_not_ready_while_their_word_that_they_were_unfed_fades`, `a_peer_that_goes_on_saying_so_puts_off_readiness_by_two_seconds_and_no_more`, and `wiped`.
- **Cost:** A node whose outbound peers really are all unfed, or all say so, is ready 2 s later after a catch-up. Not so after one that has timed out.
- **Left:** On long paths the number may take over 2 s to fade. The node is then ready and unfed for the rest, as one behind a full peer is.
- **Attacked:** In 90 stories of 40 s, a liar said Unfed always, at random or by turns, also while it raised and dropped its doubt or kept restarting. Each was compared with the same story without that word. None made the node flap more.
  As a stranger, or as one of two outbound peers, it changed nothing. As the only peer it cost up to 2 s for each catch-up. So one that restarts every 5.4 s now keeps the node unready throughout, which one that restarts every 3.7 s does without lying.
