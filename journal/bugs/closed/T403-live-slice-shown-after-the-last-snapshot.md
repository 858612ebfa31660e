# T403: a slice that a dying peer had described while it was filling stayed unproven

- **State:** narrowed to a form of [T33](../open/T33-unproven-for-a-lifetime.md), from 5 moments in 120 to 1 in 240. No answer was wrong.
- **Found by:** `at_whatever_moment_she_dies`, whose seed 18 passed at the switch to the replay and failed some commits later.
- **How it showed:** A newcomer's listener died during the catch-up. One slice stayed unproven, in which she had shown 7 of what became 20.
- **Cause:** A snapshot followed each probe, but the splits of that pass went on for 2 s, and described slices that were newer than the snapshot. The newcomer admitted those in another order than she had, so no guess found her subset.
- **Fix:** A snapshot also follows a split that reaches the flood's slices, under the same conditions and ration.
- **Wrong guess:** That the fix of W450 had caused it. The debt was a fingerprint, and not a range. The story's 38 seeds had simply been redrawn: at 4% each, they all pass one time in five.
- **Not built:** To try every subset of a small slice. That is 77,000 tries of a 32-bit hash, each of which may prove a slice wrongly.
- **Test:** That story, unchanged. The rates are of its seeds 0 to 119 before, and 0 to 239 after. Seed 140 still refuses.
