# L1254: `dead-letters` stopped at a file that it could not read, and deleted letters that it had not printed

- **State:** fixed.
- **Found by:** reading the command, after a test of failed reads.
- **How it showed:** One unreadable file hid all later letters, and `--remove` could clear none. A file with a damaged letter was deleted whole, though one wrong bit leaves most of a payment legible, and a read may be wrong only once.
- **Cause:** Any error ended the listing, and every file that had been opened counted as printed.
- **Fix:** It names such a file and goes on. `--remove` leaves an unreadable one, and renames a damaged one to `*.damaged`, which ends the alert too.
- **Test:** `only_letters_that_have_been_printed_are_deleted…` in `crates/tidewire/tests/clients/letters.rs`.
