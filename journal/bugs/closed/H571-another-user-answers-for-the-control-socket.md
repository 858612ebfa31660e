# H571: another user can answer in the place of a node's control socket

- **Kind:** Hangs and holes
- **Summary:** Another user of a node's machine can take the name of its control socket. `tidewire reload` then reports a reload that has not happened, and other commands get 403 until they are given `--admin-token-file`. That user gains no token.
- **State:** open. SIGHUP, and so `systemctl reload`, is not affected.
- **Found by:** Reading [the design](../../decisions/own-admin-token.md), and then trying it.
- **How it showed:** The command exited with 0, and the node had not reloaded. So a token that was to be replaced would have stayed in force.
- **Cause:** An abstract name has no owner, and the command does not ask who answers. A node warns if its own name is taken. But one on `0.0.0.0` or `[::]` has another name than the one that is tried first, which can be taken at any time.
- **What would help:** The command could pass over a socket whose user is not the owner of the API's port, which `/proc/net/tcp` gives. Its own user is no test, since root may ask any node.
- **Test:** The case `reload_believes_another_program` is expected to fail.
