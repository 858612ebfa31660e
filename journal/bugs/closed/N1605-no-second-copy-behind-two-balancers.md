# N1605: behind two balancers, the packages sent every batch to one node

- **State:** fixed.
- **Found by:** a test of the fix of [W1400](W1400-copies-count-one-node-twice.md).
- **How it showed:** Two nginx each took the same two sound nodes in turn. With `copies` 2, every payment ended `Unconfirmed`. 0.3.0 reported two copies there, and had one. A single copy failed likewise if one of the two nodes was `busy`.
- **Cause:** As [N1411](N1411-every-batch-goes-to-a-frozen-node.md): at each change of address a package first asks for the status. That used up one node's turn, so every batch went to the other.
- **Fix:** If an address has answered for a payment in vain, the next try there goes without the question. Its tries then take successive turns. While another node serves up to a limit, the question stays.
  - *On the way:* the first fix was only for `copies`, and left the busy node.
- **Test:** The cases `packages_get_no_second_copy_behind_two_balancers` and `every_batch_goes_to_the_busy_node_behind_two_balancers`.
- **Cost:** A node that freezes between two such tries is noticed only when the batch times out, after 15 s.
