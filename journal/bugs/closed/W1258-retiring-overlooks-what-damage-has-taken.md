# W1258: retiring a node gave up what damage had taken, without a word

- **State:** fixed.
- **Found by:** a test of the operator's tools.
- **How it showed:** A node had met damage to an only copy, listed it in `pool/lost`, and answered 503. Its import said `Complete`, and the successor gave 404.
- **Cause:** The node had rewritten the segment, so the files were sound. The import did not read the list.
- **Fix:** It exits with 3 while the successor lacks an unexpired ID of that list, or the list has losses without IDs. `forget missing` gives them up. `verify` names the list, and does not call it new damage.
- **Test:** The case `retiring_overlooks_what_damage_has_taken`.
