# N1417: a bridge carried nothing at a local node that had customers

- **State:** fixed.
- **Found by:** a second test of the clients and connectors.
- **How it showed:** Its request for the status got 401, and it started over every second.
- **Cause:** It showed the admin token that it had found only for imports.
- **Fix:** Without a token file it shows that with every request, as the manual says.
- **Test:** The case `bridge_does_not_use_the_token_that_it_finds`.
- **Cost:** A question to the node's control socket for each request.
