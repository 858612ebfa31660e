# L15: a segment's file was removed while it was still being copied back

- **State:** partly fixed: not for a copy during which the node starts, or that pauses for over a minute.
- **How it showed:** By reading, and then in a test: of a missing file that was put back under a running node, only the half that was there when the node first looked was salvaged.
  The rest was lost with the file, and `mv` from another file system removes the original.
- **Cause:** A file in quarantine was read up to the size that it had when it was listed, and then removed.
- **Fix:** One that has grown is read anew. One that turns up with no directory at its end stays until its size and its CRC have not changed for a minute.
- **Test:** `a_file_is_not_removed_while_it_is_still_being_copied_back`, in the store's `quarantine.rs`.
- **Cost:** For that minute it takes its room, and a stop gives no all-clear. A copy that pauses for longer, or during which the node starts, is still cut short, so the runbook says to rename a file into place.
- **Attacked:** A real node got back 500 of 500 from a file that was copied in thirds, 8 s apart. When that file was given its full size first, it got back 186, and then removed the file.
  The CRC mends that (`nor_is_it_if_it_has_its_full_size_from_the_start`), for two more readings of the file.
- **Still open:** `nor_should_it_be_if_the_store_starts_meanwhile` is expected to fail. Not yet tried: the same minute for files that a start finds, which would also delay the all-clear after each salvage at a start.
