# W1780: `submit` paid other letters for damaged UTF-16

- **State:** fixed.
- **Found by:** a test of the clients and connectors.
- **How it showed:** A UTF-16 file was cut short within a letter, or had half of a surrogate pair. `submit --format lines` paid that line with U+FFFD in it, and exited with 0.
- **Cause:** The decoder replaces what it cannot read, and says nothing.
- **Fix:** A line of UTF-16 text that has U+FFFD is refused. The other lines go on, and UTF-8 is passed as it is.
- **Test:** `damaged_wide_text_is_not_taken_for_other_letters`.
- **Cost:** A payment that is meant to have U+FFFD must be saved as UTF-8.
