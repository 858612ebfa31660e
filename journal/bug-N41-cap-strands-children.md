# N41: a capped node went on accepting children that reached nobody

- **State.** Fixed, unless the children descend from [an older backlog](bug-T67-history-ahead-under-a-cap.md) that has yet to leave.
- **Found by** testing of delivery.
- **How it showed.** A node with `--max-upload 200kB` was offered three times that, each a child of recent ones. It accepted 13,000 in 30 s, of which its peers admitted 3,000, and the delay grew for as long as the load lasted.
- **Cause.** While the cap is being noticed, batches reach peers out of order, and some are dropped as orphans. A peer pulls those again, but under the cap pulls got only what the flood left, which was nothing. All that came after descended from them and was dropped too, with a receipt, so the clients' window stayed open.
- **Fix.** While clients have a window, the pulls of outbound peers, or of any if there are none, go before the flood (`uploads.rs`). Receipts then stop, and the node says `busy` until what was dropped has left. On a line that is thin by itself the two always shared it, and stories did not show the bug.
- **Test.** `thin_uplinks::what_a_capped_node_accepts_arrives_though_it_has_parents`; `audit/cases/thin_uplink_strands_children.py`.
- **Cost.** Such a peer can halve what a capped node accepts while its clients offer more than the cap, by pulling what it does not need. Pulls go first for no more bytes than the children that it has taken, and for 30 s on end at most. Honest peers also pull some that were about to come, which cost a fifth of the line in the first half minute of a story.
- **Not done.** The receipt for an orphan that is dropped was [W114](bug-W114-receipt-for-a-dropped-orphan.md). This rule cures neither [N26](bug-N26-thin-uplink-between-peers.md), where the peer that lacks is a stranger, nor [T46](bug-T46-thin-uplink-never-noticed.md), where clients never get a window.
