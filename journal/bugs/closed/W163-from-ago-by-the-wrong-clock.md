# W163: `watch --from '10s ago'` skipped payments if its clock was ahead of its node's

- **State:** fixed.
- **Found by:** testing of the clients.
- **How it showed:** With a clock 40 s ahead, it gave none of the 20 payments from before its start, nor of the 50 from after it, and said nothing.
- **Cause:** It made a time of the age by its own clock, and the node read that by another. The library sent its `Start::Ago` unchanged however late, which is [W131](W131-from-now-skips.md).
- **Fix:** Both go the way of `--from now`: the request says how long ago, counted from when the follower was made.
- **Test:** The case `watch_from_ago_skips`; `an_age_is_not_turned_into_a_time_by_this_machines_clock` and `and_so_ago_counts_from_then`.
- **Cost:** At an earlier release it starts [sooner than was asked](W160-from-now-at-earlier-releases.md).
- **Attacked:** on real nodes; [the list of tests](../../testing.md) has the finds.
