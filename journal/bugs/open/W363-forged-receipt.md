# W363: a lying peer's receipt passes for a second node's copy

- **Kind:** Wrong answers
- **Summary:** A lying peer can make `relayed` true though no second node has the payment. The first node keeps it. A payer that knows two nodes asks for two `copies`, which rests on no peer.
- **State:** open for a payer that knows one node, for which no fix exists.
- **Found by:** reading the documents against the promises. The packages promise that a second node has a payment, and the API's page gave liars as an exception ([X20](../../decisions/more-contradictions.md)).
- **How it showed:** A real listener's only peer returned each receipt, and asked for no body. The answer was `relayed: true` in two runs of two, though no second node had the payment. With a real peer, one had it.
- **Cause:** A receipt is the peer's word, and one from any of three first-hop peers is enough. By reading, `peers_holding` can be raised likewise by a peer that knows the ID.
- **What it risks:** The payment is still on the first node's disk, and reaches any honest peer. It is lost only if the payer drops its copy, and that disk is destroyed first.
- **Fix:** None is possible at one node. A peer can take the bytes, give any proof of them, and then delete them. The node hears just the same as from one that keeps them.
- **Not built:** [More receipts, or the bytes sent back](../../decisions/relayed.md#lying-peers). The first only takes more liars, and is never true at a node with one peer. The second proves no sync.
- **Built instead:** With `copies`, all clients go on until so many of the payer's own nodes have accepted. It is not the default, since a payer whose spare is down would then fail every payment. The case is `copies_count_only_the_payers_own_nodes`.
- **Tried:** whether two copies could be the packages' default wherever they are given two nodes. For 20,000 payments to two linked nodes, three times on a very busy machine, Python took 199 to 225 µs of processor time for each, against 164 to 183, and TypeScript 133 to 184, against 117 to 144.
  That could be borne. But every payment uses a customer's allowance at two nodes, and none succeeds while the spare is down, as `copies_count_only_the_payers_own_nodes` shows. To fall back on a receipt then gives the liar just the moment at which the first node's copy is the only one.
- **Test:** The case `forged_receipt_is_believed` is expected to fail. `a_peer_can_lie`, in the node's `relayed.rs`, asserts today's answer.
