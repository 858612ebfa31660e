# T89: the last payments of a large slice at a holder of 0.1.0 cross a full node late

- **State:** open.
- **Found by:** the attack on the fixes of the ferry.
- **How it showed:** Of 9,000 payments under one stamp, some had not crossed after 32 s in six runs of eight.
- **Cause:** By reading: such a slice is ordered by pages, each with a new salt, so each order brings a random quarter of what is left.
- **Tried:** Nothing.
- **Test:** The case `last_of_a_large_slice_of_an_old_holder` is expected to fail.
