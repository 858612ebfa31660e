# W41: `missing_parents` named no parent

- **State:** fixed. It has been shown only in a story.
- **How it showed:** A client's child had waited 7.9 s for its parent when the pool salvaged that. The answer was `missing_parents`, with an empty list.
- **Cause:** What the pool gets back by itself frees its children at the next sweep, but the sweep first answered those whose wait had ended.
- **Fix:** Before such a child is answered, it is freed if the pool has the parent that it waits for.
- **Test:** `protocol: so_is_a_submission_whose_wait_is_just_ending`.
- **Cost:** One look-up for each wait that runs out.
