# T212: `status` got 401 at a node with only customers and an admin token

- **State.** Fixed.
- **Found by.** Testing of the operator's tools.
- **How it showed.** The runbook's wait for a ready node never ended.
- **Cause.** The command did not read `admin-token-file`.
- **Fix.** It uses that if it has no other token and the node asks for one. Using it always would fail for users who may not read the file.
- **Test.** `an_operator_whose_clients_are_all_customers_gets_the_status_by_the_admin_token`, and the case `status_is_refused_at_a_node_with_only_customers`.
- **Cost.** None.
