# W340: `submit` took its own draft of a repeated line

- **State.** Fixed.
- **Found by.** Testing of the clients' fixes.
- **How it showed.** With a wrong token it exited with 3, and a later run spread the payment. N117's fix caused it.
- **Cause.** The second line took the first one's draft for an earlier run's.
- **Fix.** A run knows its own drafts.
- **Test.** The case `submit_takes_its_own_draft_for_a_repeated_line`.
- **Cost.** None.
