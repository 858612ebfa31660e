# W273: `submit` made two payments of a line with a stray CR

- **State:** fixed.
- **Found by:** testing of the clients.
- **How it showed:** Three lines got four IDs, with status 0. UTF-16 without a mark, and UTF-32, were submitted as garbage.
- **Cause:** Any CR ended a line, and any bytes passed for text.
- **Fix:** LF ends a line. CR does so only in a file with no LF in its first 128 KiB. A shorter one must also end with CR, or it is refused as ambiguous. A line with a zero byte is refused, and if it is the first, so is the input.
- **Test:** The case `submit_splits_a_line_at_a_stray_cr`; `a_cr_ends_lines_only_in_a_file_that_has_no_other_line_end`; `wide_text_is_decoded_or_refused`.
- **Other options:** To decide by the first block that is read would depend on where a pipe cuts the input, as W314 did.
- **Cost:** A conversation whose lines end with CR alone is not answered line by line. Payloads with zero bytes need `hex` or `base64`.
