# T1043: the test of a gap stopped its node before that had caught up

- **State:** fixed in the test. The node's answers were right.
- **How it showed:** `a_gap_is_found_in_the_table…` failed in 3 runs of 400 on a busy machine. The digests left out all stamps from the planted gap on, and listed them.
- **Cause:** The listener was stopped while three payments were still reaching it. Its dialler was then unsure of those stamps for 10 s, which is how long a departed peer's last word counts. A peer that is sure would have overruled that, but the planted gap keeps the listener from being one. The word itself was not traced.
- **Wrong guess:** That the dialler had the caveat before the stop. In nine such runs of a script with the same steps, it had none.
- **Fix:** The test waits for equal digests before the stop. It then passed 600 runs of 600, and the script 700 of 700, where it had failed 9.
