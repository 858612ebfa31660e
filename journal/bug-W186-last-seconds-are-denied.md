# W186: a node denies what it lacks of the last 3 s before expiry

- **State:** open. `9969ad98` did the same.
- **Found by:** reading the documents against the promises. They gave it as an exception.
- **How it shows:** In a story. A node joins with an empty folder 2 s before a payment expires. It does not fetch that, and denies it.
- **Cause:** No two nodes expire at quite the same moment, so they leave those stamps out of their comparisons.
- **Tried:** Nothing. It could answer `not_ready` for just those stamps, for some seconds after each catch-up. Digests and listings of the whole pool would then be refused for as long.
- **Test:** `protocol: nor_should_it_be_in_its_last_seconds` is expected to fail. The one before it is its control.
