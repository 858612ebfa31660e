# H1419: streams of submissions stalled behind the manual's nginx block

- **State:** fixed.
- **Found by:** a test of the clients and connectors, and one of what the product assumes of other programs.
- **How it showed:** With no fault, and packets of 1,500 bytes from nginx to the node, `submit --whole` got 12,000 of 200,000 lines through. On one machine it took a pause of the node of 0.5 s. nginx 1.22 and 1.31 were alike.
- **Cause:** Once the answer has begun, nginx never resumes a write of the request that has blocked. A ping is too small to block, so it passed. After each timeout the clients opened another stream.
- **Fix:** [In three places](../../decisions/streams-behind-nginx.md). The block lets no stream through. A node answers no opening ping that has come through nginx, and ends such a stream after 5 s of silence within a transaction. A client whose stream has stalled keeps to batches for six hours.
- **Test:** The cases `streams_stall_behind_the_documented_proxy`, `pause_stalls_a_stream_behind_the_documented_proxy` and `streams_stall_behind_the_former_proxy_block`; `clients/tests/stalls.py`.
- **Cost:** Behind nginx there are only batches. A node that is silent for 5 to 21 s also cost a client its streams for six hours, which is [T1784](T1784-pause-ends-streams-for-six-hours.md). A gateway of one's own that waits for its ping must now be able to send batches there.
