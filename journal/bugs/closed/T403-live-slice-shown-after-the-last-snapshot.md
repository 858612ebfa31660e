# T403: a slice that a dying peer had described while it was filling stayed unproven

- **State:** narrowed to a form of [T33](T33-unproven-for-a-lifetime.md), from 5 moments in 120 to about 2. No answer was wrong.
- **Found by:** `at_whatever_moment_she_dies`, whose seed 18 passed at the switch to the replay and failed some commits later.
- **How it showed:** A newcomer's listener died during the catch-up. One slice stayed unproven, in which she had shown 7 of what became 20.
- **Cause:** A snapshot followed each probe, but the splits of that pass went on for 2 s, and described slices that were newer than the snapshot. The newcomer admitted those in another order than she had, so no guess found her subset.
- **Fix:** A snapshot also follows a split that reaches the flood's slices, under the same conditions and ration, while orphans wait for a heavy replay. That is what upsets the order.
- **Wrong guess:** That the fix of W450 had caused it. The debt was a fingerprint, and not a range. The story's 38 seeds had simply been redrawn: at 4% each, they all pass one time in five.
- **First attempt:** After every such split, which left 1 in 240. But a heal on 1 Mbit/s then took 1.53 times its line's time, where 1.5 are allowed, and `on_the_next_seed_they_do_not` failed.
  Asking only in a node's own catch-up also failed on that line.
- **Second attempt:** Whenever the node has orphans, which left 1 in 120. But a slow network always has some, and `children_that_set_out_late_in_a_slow_network_cost_few_exchanges` then made 8,049 exchanges, where 8,000 are allowed. It now makes 7,848, so it too has little slack.
- **That simulation is still marginal.** Its heal takes 34 to 36 s on six seeds, and a descendant waits for all of it. So `behind` is about 5 s or 26 to 31 s, by whether one in a hundred is such a descendant, and its limit is 30.
  A window of 128 kB for nodes that are short of time gave 32 to 37 s on those seeds, which is no gain. Only a faster heal gives it slack.
- **Not built:** To try every subset of a small slice. That is 77,000 tries of a 32-bit hash, each of which may prove a slice wrongly.
- **Test:** That story, unchanged. The rates are of its seeds 0 to 119. The final form ran only the five that had failed, besides the story's own, and 61 and 90 still refuse.
