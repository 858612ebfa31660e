# W320: the payments example lost the keys after a comment, and refused a byte order mark

- **State:** fixed.
- **Found by:** testing of the clients and connectors, by reading.
- **How it showed:** With CR line ends and a comment in the files of sponsors and payers, both programs started, and the sponsor did not know a listed payer.
- **Cause:** Lines were split only at LF, so the comment ran to the end of the file. And the files were not read as the node's tokens are, so a byte order mark became part of the first key.
- **Fix:** CR ends a line too. Rule files, payers, secret keys and the bridge's token are all read by `tidewire::read_text`.
- **Test:** `files_of_keys_are_read_whole_however_an_editor_has_saved_them`.
- **Cost:** A network whose file of sponsors had lost keys in this way gets another rule, and so another name, unless those lines are removed first.
