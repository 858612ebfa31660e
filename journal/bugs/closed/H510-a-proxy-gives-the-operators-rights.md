# H510: a plain proxy gave its clients the operator's rights

- **State.** Fixed.
- **Found by.** A trial of fixes for the known losses.
- **How it showed.** A ban that came through a forwarder on the node's machine got 204.
- **Cause.** A node with no token took any request from loopback for the operator's, unless it had a proxy's header.
- **Fix.** Those routes always need a token, [which the node makes](../../decisions/own-admin-token.md) if it is given none.
- **Test.** `only_the_operator_changes_a_node`, and the cases `proxy_gives_its_clients_the_operators_rights`, `other_users_get_no_operators_rights` and `every_route_for_every_caller`.
- **Cost.** A script must send the token, and so must a command that goes through a proxy.
