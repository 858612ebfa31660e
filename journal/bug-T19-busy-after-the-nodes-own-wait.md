# T19: a node that had been cut off answered `busy` to children that were new when they came

- **State:** fixed.
- **How it showed:** With `--max-clock-error 5s`, six children waited 5 to 8 s at a node that was cut off. Their parents came with the heal, and they got `busy`, as possible repeats.
  With the default, that takes a stamp in its last 8 s.
- **Cause:** A child went on waiting when its stamp had grown too old, so it could only be refused. A node that has not caught up says `busy` in place of `clock`.
- **Fix:** After 3 s, a child waits only while it could still be accepted, and is then told which parents are missing.
- **Test:** `a_child_is_handed_back_before_its_wait_can_make_its_stamp_too_old`.
- **Cost:** If another node has accepted such a child, it gets `missing_parents` where the rest of the wait might have brought it. One whose stamp grows too old within the first 3 s is answered as before.
