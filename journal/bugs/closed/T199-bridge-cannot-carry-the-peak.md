# T199: a bridge whose node had a far peer carried a third of the peak

- **State:** fixed.
- **Found by:** testing of the clients and connectors.
- **How it showed:** With a peer 200 ms away it carried 2,000 to 2,400 of 7,000 payments a second, and was 21 s behind after 30 s.
- **Cause:** It asked for a listing before each batch of 1,000, and a node checks each listing with its peers.
- **Fix:** A round takes up to 64 MiB of payments, asks for one listing, and then submits for a second, or for as long as the listing took. The second link's payments had the same limit, and now come through the same kind of queue (`inbox.rs`).
- **Test:** That of [N97](N97-restarted-bridge-rereads-too-slowly.md), and the case `bridge_cannot_carry_the_peak`.
- **Cost:** During a backlog, payments for the legacy network wait for that second.
