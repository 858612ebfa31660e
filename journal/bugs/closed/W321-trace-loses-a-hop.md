# W321: a trace lost the hop across a full node

- **State:** fixed.
- **Found by:** Testing of the operator's tools.
- **How it showed:** The far node's hop was `repaired`, with no peer's key or address.
- **Cause:** The trail knew only the driver's links, and no circuits.
- **Fix:** It is told which link each circuit delivers over, and names that full peer.
- **Test:** `trail::tests::what_comes_along_a_circuit_is_from_its_last_carrier`, and the case `trace_loses_the_hop_across_a_full_node`.
- **What is left:** The full node has no record of the payment, so the hop is still not drawn under its origin.
