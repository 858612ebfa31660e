# T215: A follower of 100,000 keys never started on a slow uplink

- **State:** fixed.
- **Found by:** testing of the clients.
- **How it showed:** At 4 Mbit/s, `watch --keys` said "no answer in 5 s" at each try.
- **Cause:** The time for an answer included the upload. So did that of Rust's lookups, and of the packages' pages.
- **Fix:** Each has time for its upload, up to the node's own minute.
- **Test:** The case `follower_of_many_keys_never_starts_on_a_slow_uplink`; `a_large_set_of_keys_has_time_to_get_through`; `so_has_a_long_lookup`.
- **Cost:** A silent node costs such a follower up to 65 s, and a lookup of 1,000 IDs 25 s.
