# H2: SIGHUP with a stray comma ended the node

- **State:** fixed.
- **How it showed:** with `api-allow-origin = "https://wallet.example,"` in the file, SIGHUP ended the node with status 2 and no handover.
- **Cause:** the file's check saw the item whole. Clap then cut it at the comma, found a bad part, and called `exit`.
- **Fix:** reading the settings never exits. It returns clap's error, and only the start of the program exits on one. An item of
  a list in the file may not hold a comma, so that the complaint names its line.
- **Test:** `a_reload_of_bad_settings_leaves_the_node_running`.
- **Cost:** none.
- **Attacked:** SIGHUP and a stop under each set of extreme flags that starts. No node ended early.
