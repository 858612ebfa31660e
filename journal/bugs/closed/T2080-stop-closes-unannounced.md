# T2080: a stop closed chunked and pipelining connections unannounced

- **State:** fixed. 0.3.0 has it.
- **Found by:** a test of the clients and the API.
- **How it showed:** Clients that sent batches in chunks, or three at a time, had their next request unanswered.
- **Cause:** Such connections get no `Connection: close` for 4.3 s, so that what is pipelined can be answered. But after the last call, a body that had not come whole was refused unread, and hyper then ended the connection.
- **Fix:** After the last call a body has 0.3 s more. Any refusal that leaves a body unread for being late or broken says `Connection: close`.
- **Test:** The case `stop_closes_unannounced_after_a_chunked_request`.
- **Cost:** An upload that has stalled makes a stop 0.3 s longer. A client that goes on sending large chunked requests, though each gets `busy`, makes it take 4.3 s, as small ones did.
