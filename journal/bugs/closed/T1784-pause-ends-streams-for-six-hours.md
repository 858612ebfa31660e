# T1784: a node's pause cost its clients their streams for six hours

- **State:** fixed. No release has had it. It came with the fix of [H1419](H1419-streams-stall-behind-nginx.md).
- **Found by:** the case `streams_through_faults`, which is not among CI's, and could no longer be set up.
- **How it showed:** After a pause of 25 s, all three clients sent that node only batches, one for each round trip.
- **Cause:** A stream that fell silent was taken for one that a proxy has stalled.
- **Fix:** The client then asks the node a short question, beside its other work. If that has no answer within 3 s, it was the node, and streams are tried again.
  A node that wakes within those seconds, or another behind the same balancer, still costs the six hours.
- **Test:** That case; `a_pause_of_the_node_does_not_end_its_streams` in `clients/tests/stalls.py`, for all three clients.
