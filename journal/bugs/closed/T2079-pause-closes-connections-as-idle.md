# T2079: after a pause, a node closed connections as idle whose submissions had come in time

- **State:** fixed. 0.3.0 has it.
- **Found by:** a test of the clients and the API.
- **How it showed:** A node was stopped for 5 s across the idle deadline of 20 connections. Their submissions got no answer.
- **Cause:** On waking, timers fire before the runtime has heard of any socket.
- **Fix:** At the deadline the kernel is asked. If bytes are unread, the connection has 2 s more for a request's head. That is granted once, so a client that reads no answers gains nothing by it.
- **Looked at too:** A body's timeout is answered with `busy`. A sponsor's connection can end so, but a draft that comes again gets the same voucher.
- **Test:** `unread_bytes_keep_a_connection_only_if_they_are_a_request`, and the case `pause_closes_connections_with_submissions_as_idle`.
