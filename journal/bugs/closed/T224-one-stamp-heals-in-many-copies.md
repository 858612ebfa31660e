# T224: chains under one stamp heal in a storm of duplicates

- **State:** open. No fix has been tried.
- **Found by:** Testing of delivery.
- **How it showed:** Four nodes were parted for 60 s, while each side chained 1,500 tx/s under the same stamp. Each lacked 36 MB, and got 92 to 337 MB of duplicates.
- **Cause:** Only read. The slice is too large for the stream, so it is walked. A walk names only a place, and the peer sends all from there, held or not. Each peer and each new claim begins again.
- **Not tried:** Walking by short IDs, and keeping each peer's place across claims.
- **Test:** The case `chains_under_one_stamp_heal_in_many_copies` is expected to fail.
