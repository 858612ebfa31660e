# W161: what half of a seed's peers had shown was denied once they died

- **State:** fixed. An attempt at [T72](../open/T72-one-word-of-a-stranger.md) had caused it, and `9969ad98` has it too.
- **Found by:** the attack on that attempt.
- **How it showed:** A seed had one dialler. Another linked over a thin line, showed a payment, and was killed. Within a second the seed answered 404 for it.
- **Cause:** A dialler that had brought nothing on its link left no debt.
- **Fix:** That is undone.
- **Test:** The case `what_most_diallers_showed_is_denied`, and `protocol: what_they_have_shown_is_owed_if_they_are_no_minority_but_it_stays_ready`, whose opposite passed before.
- **Cost:** T72 is open again.
