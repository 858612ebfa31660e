# N118: behind a TCP balancer, the TypeScript follower never left a cut-off node

- **State.** Fixed.
- **Found by.** Testing of the clients.
- **How it showed.** New connections went to a sound node, and Python's follower moved.
- **Cause.** `fetch` keeps its connection, and a browser's cannot be told otherwise.
- **Fix.** A node closes the connection after a page that says `behind`.
- **Test.** The case `typescript_follower_sticks_to_a_cut_off_node_behind_a_balancer`.
- **Cost.** A new connection for each such page.
