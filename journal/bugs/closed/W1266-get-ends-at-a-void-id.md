# W1266: `get` dropped the IDs behind a void one

- **State:** fixed.
- **Found by:** a test of the clients.
- **How it showed:** It ended at a void payment that the node lacked, did not name it, and gave none of the held ones behind it.
- **Cause:** The 410 ended the loop as if no node had answered.
- **Fix:** It is reported like any that is not held. Where no node answers, the error names the ID, and says that those behind it were not asked for.
- **Test:** The case `get_drops_the_ids_after_a_void_one`.
