# N42: what a full node held never got past a full neighbour

- **State.** Fixed. What was left needed a neighbour of an earlier release. Those are now [refused](../../decisions/refusing-old-peers.md), so the drawn stops of the last section and their stories are gone.
- **Found by** testing of delivery.
- **How it showed.** A node accepted 2,000 payments during a cut, and was filled after the heal. Its only peer was full too. The node with room beyond that never got them, and denied them.
- **Cause.** A full node refused every survey. Asked for a passage, it stood in only for its other peers, and never for its own pool.
  And a giver's slices in which it has fewer were left for the crossing back, which a full one does not take.
- **Fix.** The node that begins a crossing names the full node at which it stops, each in turn, and lets every other one go through (`repair/ferry/stops.rs`).
  Such a crossing orders every slice that differs, and goes on where the last one ended (`route.rs`).
- **Test.** `ferry_routes::what_a_full_node_has_accepted_gets_past_a_full_neighbour` and the next; `ferry_stops.rs`; `audit/cases/full_holder_behind_a_full_node_is_never_ferried.py`.
- **Cost.** One message, behind feature 16,384. Half of the crossings into a row stop on the way. Among many full nodes that are linked with each other, the way to each depth is drawn at random.
- **Failed attempt.** Each node decided for itself when to give, by pauses that grew. That led to [N53](N53-strays-cut-a-row.md) and [T74](T74-own-turns-cut-a-row.md), and could serve only a node's own submissions.

## Behind an earlier release

- **Cause.** Such a neighbour names no stop, and the next node took a turn only for its own submissions. What it had only been handed, or what lay further down the row, never crossed.
- **Fix.** That node has one in eight of such crossings stop, at a depth that it draws (`repair/ferry/passages.rs`).
- **Test.** `ferry_stops::so_does_what_it_was_only_handed` and the next, which both failed before.
- **Cost.** Where releases meet in a row, an eighth fewer crossings go through. Each node of a row of *n* gives once in 8*n* crossings, so it can take minutes, in which the payment is denied beyond the row. `that_should_take_no_more_than_thirty_seconds` is expected to fail.
- **What is left** is the earlier release's own. If the holder is of it too, it refuses every survey while it is full, and its `extension_asked` only ever opens a passage to another peer. No message gets anything from its pool that way.
