# W101: an early child that is sent again is told `missing_parents` at once

- **State:** fixed.
- **Found by:** testing of the API.
- **How it showed:** A client sent a child again after 7.5 s, and got `missing_parents` after 0.5 s. The parent came 2 s later.
- **Cause:** All who waited on one child shared the time of the first.
- **Fix:** Each has a time of its own, and the child waits on while anyone does.
- **Test:** `protocol: a_child_that_is_sent_again_has_a_whole_wait_of_its_own`, and the case `child_sent_again_is_not_waited_for`.
- **Cost:** None.
