# N1416: behind a TCP balancer, a TypeScript payer never left a node that was full

- **State:** fixed.
- **Found by:** a second test of the clients and connectors.
- **How it showed:** The balancer gave new connections to a sound node, and left the others. Of 75 payments, one a second, 51 failed.
- **Cause:** [N72](N72-client-sticks-to-one-node.md) again: a batch's refusals come in a 200, and `fetch` kept the connection.
- **Fix:** After a try that has not settled its batch, for any reason but a limit or a parent, requests to that address say `Connection: close`, until one has.
- **Test:** The case `typescript_payer_sticks_to_a_full_node_behind_a_balancer`.
- **Cost:** New connections meanwhile, and with `copies` for every second batch. Python makes one for each request.
