# T2049: a dialler whose only listener is slow gets some payments late

- **Kind:** Late payments
- **Summary:** If a node's only peer is a slow one that rests, what the flood misses can take over 20 s to reach it.
- **State:** open, and not traced.
- **Found by:** the fix of [N2045](../closed/N2045-resting-gateway-cuts-the-network.md), which changed a story's timing.
- **How it showed:** The dialler lacked 47 of about 3,700 payments after 23 s, and none after 26. The slow node and two other diallers had all.
- **Test:** `and_it_should_have_all_in_time_once_the_others_have_left` is expected to fail.
