# N126: a follower from "now" never started if every second request failed

- **State.** Fixed.
- **Found by.** Testing of the clients' fixes.
- **How it showed.** At one read a second and 40 ms from the node, both packages raised `Unavailable`. W325's fix caused it.
- **Cause.** The first answer was too slow for the margin, the second request failed, and the margin began again at 20 ms.
- **Fix.** The time that an answer took outlasts an error.
- **Test.** The case `followers_from_now_never_start_if_every_second_request_fails`.
- **Cost.** None.
