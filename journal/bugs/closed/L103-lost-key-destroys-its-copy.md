# L103: a start without the key file destroyed its second copy

- **State:** fixed.
- **Found by:** testing of the operator's tools.
- **How it showed:** The node silently made a new key, and wrote that over the intact copy. Peers that had pinned it never linked again.
- **Cause:** A missing file meant a new node, whatever lay beside it.
- **Fix:** The node does not start, and says how to restore the key or to get a new one.
- **Not built:** To go by the copy. The file may have been removed because the key was stolen.
- **Test:** The case `lost_key_file_destroys_its_copy`.
- **Cost:** A new key takes removing both files, as the runbook has always said.
