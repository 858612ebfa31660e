# H571: another user can answer in the place of a node's control socket

- **State:** fixed.
- **Found by:** Reading [the design](../../decisions/own-admin-token.md), and then trying it.
- **How it showed:** The command exited with 0, and the node had not reloaded. So a token that was to be replaced would have stayed in force.
- **Cause:** An abstract name has no owner, and the command does not ask who answers. A node warns if its own name is taken. But one on `0.0.0.0` or `[::]` has another name than the one that is tried first, which can be taken at any time.
- **Fix:** The command passes over a socket if `/proc/net/tcp` lists another user as the API's listener. Its own user is no test, since root may ask any node.
  A stranger who takes the node's own name first still costs the commands their token, as the node's warning says. `reload` then fails, and claims nothing.
- **Not built:** A random name that the node tells over HTTP. Nobody could take it first, but a reload would then need an API that answers, and wallets would learn where the node is bound.
- **Cost:** Some milliseconds for each request with the node's own token, unless the node runs as root.
- **Test:** The case `reload_believes_another_program`, in CI.
