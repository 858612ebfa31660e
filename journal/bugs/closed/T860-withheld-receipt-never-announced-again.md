# T860: a batch that a prompt first hop never confirms is not announced again

- **State:** fixed.
- **Found by:** reading `d1bd21cc`, which had added a condition to the promise. Its story then showed a second, older cause.
- **Cause:** A batch at a peer that confirmed over 8,000 a second counted as lost after 10 s, and could be announced again for only 9. And a lost batch went only to a first hop that had not been told of it. First hops that are prompt with all else are never replaced, so there might be none.
- **Fix:** Such a peer has 6 s. After that the ordinary rules apply, and the last try goes to any outbound peer. The promise has its words back.
- **What it costs:** While clients have a window, about one batch in a hundred goes twice again, since a false match makes it look passed over.
- **Test:** The story `what_a_brisk_first_hop_never_confirms_is_announced_to_another_within_seven_seconds`.
