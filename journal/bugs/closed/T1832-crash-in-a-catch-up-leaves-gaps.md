# T1832: a crash amid a catch-up left a gap for each peer that did not return

- **State:** fixed. It came with [the cheaper evidence](../../decisions/cost-of-evidence.md), so no release has it.
- **Found by:** a test of that change, and a story.
- **How it showed:** A node was killed while it fetched 20,000 payments from three peers, and one of those was retired. It came to hold everything, and refused digests until expiry.
- **Cause:** If all links' evidence did not fit in the record, each was saved as one gap that only its peer ends. Samples alone take that much in any catch-up.
- **Fix:** Samples are thinned out again, and links share the room in their order. A link is abridged only where it would have left such a gap before.
- **Test:** The case `crash_in_a_catch_up_leaves_a_gap_that_nothing_ends`, and `protocol: if_some_of_them_never_come_back_it_proves_what_they_had_described`.
- **Cost:** Records in a heal have over 200 kB again.
