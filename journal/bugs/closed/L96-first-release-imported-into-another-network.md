# L96: a folder of 0.1.0 was still imported into another network

- **State:** fixed.
- **Found by:** the attack on the fixes for import.
- **How it showed:** Its file said `network kestrel`, and its import into `staging` was `Complete`.
- **Cause:** The fix for [L88](L88-import-into-another-network.md) read only a file with a checksum.
- **Fix:** It reads the older form too, as a start does.
- **Test:** `a_folder_of_the_first_release_names_its_network_in_a_file_without_a_checksum`. The first script, which needs that release's program, now passes.
- **Cost:** None.
