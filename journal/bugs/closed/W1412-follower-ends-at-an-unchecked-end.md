# W1412: a package's follower from "now" ended at an end that nobody had checked

- **State:** fixed.
- **Found by:** a second test of the clients and connectors.
- **How it showed:** With `follow=False` it ended without a payment that a linked node had accepted after it was made, in 10 of 10 runs with each package.
- **Cause:** A node checks an empty page with its peers, but not always one that has admissions. The follower left out those that were too early, and took the rest for an empty page.
- **Fix:** It judges the page as it came.
- **Test:** The case `follower_from_now_ends_at_an_unchecked_end`.
