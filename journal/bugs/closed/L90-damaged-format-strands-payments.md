# L90: one flipped bit in `format` kept intact payments from being imported

- **State:** fixed.
- **Found by:** testing of the operator's tools.
- **How it showed:** With the secret damaged, segments of one record were not sent. With the version's digit damaged, none of 1,002 payments was.
- **Cause:** Each file's secret was worked out alone, which takes two records. The version was believed before the checksum was looked at.
- **Fix:** A secret also counts if two files agree on it, and the watermark may be one of them. A version is unknown only if the checksum fits no known one.
- **Test:** The case `damaged_format_strands_intact_payments`; `no_flipped_bit_in_the_format_keeps_back_a_segment_of_one_record`.
- **Cost:** None. The status is still 3, since the manifest is not checked.
