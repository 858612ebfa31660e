# H120: a seed that a reload had removed was called back, with no check of its key

- **State:** fixed. It is [H41](H41-removed-seed-is-dialled.md) again, and was in no release.
- **Found by:** Testing of the operator's tools.
- **How it showed:** A seed `KEY@HOST:PORT` was stopped, and taken out of the file. A stranger then listened there, and the node dialled it and gave it its pool.
- **Cause:** The list of callbacks has addresses without keys, and a new policy took nothing off it.
- **Fix:** A seed or pin that is withdrawn leaves that list.
- **Test:** `a_seed_that_has_been_removed_is_not_called_back`, and the case `removed_seed_is_called_back_without_its_key`.
- **Cost:** To such a listener the node counts as gone for good.
