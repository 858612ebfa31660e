# H1783: `Client::open_stream` waited two minutes behind nginx

- **State:** fixed. No release has had it.
- **Found by:** reading the fix for streams that stall behind nginx.
- **How it showed:** Against a server that begins its answer and leaves the ping unanswered, as a node does behind nginx, the call did not return.
- **Cause:** Only `Network` put a timeout around it. A gateway that calls it directly waited until the node hung up.
- **Fix:** Once the answer has begun, the ping has 5 s.
- **Test:** `a_stream_whose_ping_gets_no_answer_fails_to_open`.
