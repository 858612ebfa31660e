# H46: clients with no token take a payer's turns by asking for `/readyz`

- **State:** fixed.
- **Found by:** testing of hostile clients and peers.
- **How it showed:** 2,000 connections with no token asked for `/readyz` again and again. The median OK of a payer with the token took 280 to 340 ms, where it took 2.
- **Cause:** Each request had the relay's thread make a whole status, and stood in the queue that submissions stand in.
- **Fix:** One such request is with the relay at a time, and its answer serves all who were waiting before it was made. None is made for a client that has gone.
- **Test:** `node: all_who_are_waiting_to_hear_whether_a_node_is_ready_share_one_answer`, and the case `tokenless_readyz_takes_the_payers_turns`.
- **Cost:** None. No answer is older than its request.
