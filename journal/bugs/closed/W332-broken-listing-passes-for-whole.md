# W332: the TypeScript follower took a broken-off listing for the end

- **State.** Fixed.
- **Found by.** Testing of the clients.
- **How it showed.** Behind nginx without keep-alive, the node was stopped during the last listing. The loop ended normally after 4,084 of 20,001.
- **Cause.** Node's `fetch` ends a chunked body without an error if the connection was to close anyway.
- **Fix.** After its listing the follower reads pages until one reaches the end.
- **Test.** The case `typescript_takes_a_broken_listing_for_the_end`.
- **Cost.** One more request at the end.
- **Considered.** A last line that marks the end. Nodes of earlier releases send none. **Not covered:** if a load balancer gives that page to another node, that node may have checked its end with its peers a moment before the request.
