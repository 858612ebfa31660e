# N1606: behind a balancer of three older nodes, a package's follower never reached the end

- **State:** fixed.
- **Found by:** a test of the fix of [W1420](W1420-broken-listing-passes-for-whole.md).
- **How it showed:** nginx took three nodes of 0.3.0 in turn, of which one was cut off, and payments kept coming. With `follow=False`, Python's follower did not end.
- **Cause:** Their listings have no last line, so a page has to show the end. A page, a listing and a page are three requests, and so the last always went to the node that was cut off. TypeScript's follower had the same steps.
- **Fix:** If the page after a listing is `partial`, the next request is a listing again, and two sound nodes in a row are enough.
  - *Rejected:* to let the listing count beyond that page. The follower may move to another node then, whose pages nobody has checked.
- **Test:** The case `python_follower_never_ends_behind_three_nodes_of_0_3_0`.
