# W100: pages stood still in a compacted segment

- **State:** fixed.
- **Found by:** testing of the API.
- **How it showed:** A hundred readers whose cursors lay late in a rewritten segment of 55 MB got empty pages, until what they had yet to read had expired.
- **Cause:** Each request read such a segment from its start, and gave up after a second with its cursor unmoved.
- **Fix:** Its records are still in order, so the place is found by bisection.
- **Test:** `a_follower_resumes_anywhere_in_a_compacted_segment_without_reading_it_from_its_start`, and the case `pages_stand_still_in_a_rewritten_segment`.
- **Cost:** None.
