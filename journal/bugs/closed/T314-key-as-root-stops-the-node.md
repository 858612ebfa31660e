# T314: `tidewire key`, run as root, stopped the next start

- **State:** fixed.
- **Found by:** testing of the operator's tools.
- **How it showed:** `key-file` had just been added to the settings. After `tidewire key` as root, the node could not read that file, and did not start.
- **Cause:** The command makes a missing key file, readable only by whoever runs it.
- **Fix:** What root makes that way goes to the owner of its folder. A node that runs as root gives nothing away.
- **Test:** The case `key_as_root_stops_the_node`, which needs root.
- **Cost:** The folder's owner can read the key. In a folder of root's, the operator still has to give the file to the node's user.
