# T920: steady false reports hold a surge back for good

- **Kind:** `busy` without need
- **Summary:** If most of a node's outbound peers falsely report a delay and a tiny fair rate, its clients keep their usual rate, but most of a rise is refused for as long as the lie lasts.
- **State:** open. It was seen only in the unit tests of admission: of a rise from 100 a second to 5,000, 89% was still refused after 15 minutes.
- **How it showed:** A second reading of [a test that had been eased](../../changed-tests.md#second-reading-of-the-stream-the-grants-and-admission).
- **Cause:** Two things, by reading. A report that began under a light flood becomes the usual delay only after 3 to 4 s, so an earlier rise gets a limit.
  And once the delay is usual, the reserve stops doubling, and the limit does not end: the capacity is held to 1.3 times the flood, which steers the fair rate up by 0.13 a second, and the liars pull it down by 0.5.
- **Test:** `protocol: nor_does_hearsay_that_began_a_second_before_the_rise` and `hearsay_that_never_pauses_does_not_hold_a_surge_back_for_good`.
