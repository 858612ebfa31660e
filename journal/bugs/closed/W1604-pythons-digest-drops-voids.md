# W1604: Python's digest dropped its voids

- **State:** fixed.
- **Found by:** a comparison of the three clients.
- **How it showed:** Digests can be compared only if they name the same voids, and a Python program could not see those.
- **Cause:** `Digest` had no such member. TypeScript's had it, but not in its type.
- **Fix:** Both have `voids`. In Python they take no part in `==`, which so means what it did: two nodes may give different causes for one void.
- **Test:** `digest` in `clients/tests/wallets.py`.
