# W317: The packages gave bodies that did not match their IDs

- **State:** fixed.
- **Found by:** reading of the clients.
- **How it showed:** Behind a proxy that changed three bytes, TypeScript gave them under the node's ID, and Python as another transaction. Both skipped the real one.
- **Cause:** Neither compared the hash with the ID.
- **Fix:** Such a page is a failure of that node, and the cursor stays.
- **Test:** `a_body_that_was_changed_on_its_way_is_not_given` in `clients/tests/reading.py`.
- **Other options:** Python was thought to be safe, since it computes IDs itself.
- **Cost:** A hash for each body in TypeScript.
