# H1414: digests could not be compared if the nodes had over 128 gaps between them

- **State:** fixed.
- **Found by:** reading, in a test of the clients and connectors.
- **How it showed:** `digest --gaps` and `comparable_digests` got 400 in their second round.
- **Cause:** They named all nodes' gaps as `except`, and a node takes 128 ranges.
- **Fix:** They join the ranges that lie closest, until 128 are left. The digests' `gaps` say what was left out.
- **Test:** `clients/tests/many_gaps.py`, for all three clients.
