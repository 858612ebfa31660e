# L10: a payment stamped by a lone machine's wrong clock vanishes when that is put right

- **State:** open, since no node or client could know. The documents are now true.
- **How it showed:** On a lone node's own machine, three hours behind, `submit` exits with 0. The payment expires once the
  node restarts with the right time, or peers confirm that. The documents said that the client refuses.
- **Cause:** The client checks the node's clock against its own, which is the same one. Take two histories. In one the clock
  is three hours behind, and is put right while the node is down. In the other it is right, and the node is down for three
  hours. Node, folder and client get the very same inputs in both. In the second the payment must be accepted, since a node
  without peers is not busy, and must then be gone, since it has expired. So it is in the first too.
- **Fix:** None is possible without a second clock. Wherever there is one it is used: a peer's, the folder's record, or that
  of a client on another machine. The node logs and counts what the correction expires. `submit --until-relayed` prints no ID
  until a peer has the payment, so it is not misled.
- **Test:** `a_payment_outlasts_the_correction_of_the_only_clock_that_its_node_and_its_client_had`, which is expected to
  fail.
- **Cost:** None.
- **Failed attempts:** Two were thought through, and not built. A client that refuses a node on its own machine until peers
  confirm the clock could use no network of one, and no node that is cut off. A node that kept the payment could not pass it
  on, since its stamp has expired for every peer, and cannot stamp it anew, since that is another transaction.
- **Attacked:** by reading alone. The two histories do give the node and its client the same inputs.
