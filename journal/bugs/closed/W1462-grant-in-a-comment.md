# W1462: a renewal that landed in a comment was dropped without a word

- **State:** fixed.
- **Found by:** a trial of a network with an owner, as a new user.
- **How it showed:** The file had no final line end, so `>>` put the new grant into the old one's comment. The reload reported success.
- **Cause:** All behind a `#` was ignored.
- **Fix:** A line that has a grant, and another in its comment, is a mistake that the log names. A whole line can still be commented out.
- **Test:** The case `appended_grant_is_taken_for_a_comment`.
