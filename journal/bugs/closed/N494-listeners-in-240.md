# N494: listeners in 240.0.0.0/4 never found each other

- **State:** fixed.
- **Found by:** stress testing.
- **How it showed:** Five pods with such addresses all linked to their seed alone.
- **Cause:** All from 224.0.0.0 on was taken for multicast.
- **Fix:** That range is private. So are two of IPv6, and an address behind NAT64 has the netgroup of the one that it leads to.
- **Test:** The case `listeners_in_240_never_find_each_other`, and `special_ranges_and_names_are_told_apart`.
