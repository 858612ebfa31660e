# W1468: one flipped bit ended every void

- **State:** fixed.
- **Found by:** a test of the operator's tools.
- **How it showed:** On a network of one, two sponsors had been revoked over a `ttl` before. After one bit of `voids` had flipped, both keys paid again, and the file was overwritten.
- **Cause:** The file had no second copy, and one wrong checksum dropped all its lines.
- **Fix:** It has a second copy, which `verify` checks too. Without an intact file the node takes each line of either that proves itself, and searches its pool.
- **Test:** The case `one_flipped_bit_ends_every_void`.
