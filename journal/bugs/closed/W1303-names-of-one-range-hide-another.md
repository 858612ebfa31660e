# W1303: with `gaps=true`, the names of one range hid those of another

- **State:** fixed.
- **Found by:** reading the check before a digest, and then a test of the core.
- **How it showed:** A node awaits 12 named payments at each of two stamps. Its peer refused a digest of either stamp. With `gaps=true` it listed only the first as a gap, and vouched for the second without its 12 payments.
- **Cause:** All reads of a round share one question about their hull. Its answer had eight names and eight claims at most, and nothing said that there were more.
- **Fix:** The answer gives every further slice with the count that must exist there, up to 1,024. If those do not fit, its last count says that it stands for all later slices too. The form of the message is the same, so nodes of 0.3.0 heed the counts.
- **Test:** `protocol: the_names_of_one_range_hide_none_of_another`, and the case of nearly that name. The case needed a holder that leaves no gap, which was [W1301](W1301-backlog-of-a-relay-is-denied.md). In the copy here, the holder comes back empty to end that gap.
- **Left:** Beyond the first eight, other payments in the same slice can make up a count, if the peer lacks those too. A peer of 0.3.0 still cuts its answer short.
