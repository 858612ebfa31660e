# W2043: a network of one files dead letters as it starts

- **State:** fixed.
- **Found by:** a test of the fixes to the data folder.
- **How it showed:** In 32 of 40 starts beside a paying client, it filed what had just expired. Each letter invites a second payment. 0.3.0 did not.
- **Cause:** The pledge heard of an expiry before the first tick had said that the node is alone, and an early OK woke it.
- **Fix:** It hears of none until then.
- **Test:** The case `network_of_one_files_letters_at_a_start`.
