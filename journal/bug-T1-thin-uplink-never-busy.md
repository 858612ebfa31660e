# T1: a node on a thin uplink never said busy

- **State.** Fixed.
- **How it showed.** A listener with one inbound peer was offered twice its line. It never said `busy`, and p99 was 45 s. Now it is 7 s.
- **Cause.** Only echoes and receipts showed that peers heard the node, 1.2 s without one erased the evidence, and it took 192 kB in 9 s.
- **Fix.** Any answer counts, though a stranger's only if the node has dialled nobody, and never its answer to a mere ping. While receipts come late, the evidence survives 6 s of silence, and 32 kB are enough (`flood/uplink.rs`).
- **Test.** The stories in `thin_uplinks.rs`; `a_listener_with_one_inbound_peer_notices_its_thin_uplink`.
- **Cost.** A node that is cut off just after late receipts can say `busy` for up to 6 s of the cut. If all of a node's peers are strangers, they can feign a thin line.
- **Attacked:** with slow peers, peers that give no receipts, a node that reads late, and a cut after late receipts. Two made a sound node `busy`, and are mended:
  - A first hop that was always slow ended the search for a better one (`slow_peers_cannot_feign_a_thin_uplink_while_one_is_prompt`).
  - Receipts that waited on the way back were blamed on the uplink. The stamps of echoes now tell the two directions apart (`a_node_that_is_slow_to_read_its_receipts_does_not_blame_its_uplink`).
