# T281: a damaged `secret` went unnoticed

- **State:** fixed.
- **Found by:** testing of the operator's tools.
- **How it showed:** `verify` called the folder sound, and the node started without a word, as another node to its peers.
- **Cause:** Any text passed for a secret, and it had no second copy.
- **Fix:** It has one. A secret is damaged if it has lost its form, or differs from its copy in up to four bytes. `verify` reports that, and a start logs and mends it. Removing `secret` alone still makes the node new.
- **Test:** The case `verify_overlooks_a_damaged_secret`.
- **Cost:** One more small file. It holds a removed secret until the next start.
