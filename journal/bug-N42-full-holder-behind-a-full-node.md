# N42: what a full node had accepted never got past a full neighbour

- **State.** Fixed for what it accepted itself, and for all that it holds if it has no other peer to lead on to. Open for what it was handed, if it lies between full nodes and no node with room has a copy.
- **Found by** testing of delivery.
- **How it showed.** A node accepted 2,000 payments during a cut, and was filled after the heal. Its only peer was full too. The node with room beyond that never got them, and denied them.
- **Cause.** A full node refused every survey. Asked for a passage, it stood in only for its other peers, and never for its own pool.
- **Fix.** It answers from its own pool in place of a passage if it has no far end, and now and then while it has submissions that no peer is known to hold (`repair/ferry/own.rs`). The asker need not know, so no message has changed.
- **Test.** `ferry_routes::what_a_full_node_has_accepted_gets_past_a_full_neighbour`; `audit/cases/full_holder_behind_a_full_node_is_never_ferried.py`. `and_what_it_was_only_handed` is expected to fail.
- **Cost.** Each such node in a row of full ones [takes a crossing](bug-N53-strays-cut-a-row.md) every 20 to 80 s. One that leads nowhere describes its pool about once a second.
- **Why not always.** If each of 16 full nodes in a row took even one crossing in four for itself, one in a hundred would get through.
