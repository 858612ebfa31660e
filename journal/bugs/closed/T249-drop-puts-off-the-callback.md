# T249: `peers drop` at a dialler stopped its network's digests for two minutes

- **State:** fixed for a drop. After a ban it is a form of [T33](T33-unproven-for-a-lifetime.md), since a banned listener is never dialled. It was in no release.
- **Found by:** Testing of the operator's tools.
- **How it showed:** About one drop in eight, at 300 tx/s. The dropped listener kept a debt for what was in flight, and it and its peers refused digests for 124 s.
- **Cause:** Only a callback settles a dialler's debt, and all visits were put off for 120 s after a drop.
- **Fix:** A drop or a ban puts off only the visits to debtors. A violation still puts off all.
- **Test:** `a_dropped_listener_is_soon_called_back_if_it_is_owed_something`, and the case `drop_stops_digests_for_two_minutes`.
- **Cost:** A dropped listener gets a brief link some seconds later, which takes no slot.
