# T1730: a gateway whose receipts are late gets one for each payment from every peer

- **Kind:** Stops, warnings and costs
- **Summary:** While a gateway is a second behind in a surge, its peers' receipts add 2 to 8 B of overhead for each payment.
- **State:** open.
- **Found by:** profiles of `surge-outage.toml`.
- **How it showed:** With 5 nodes at 150,000 tx/s, control messages cost 1.7 B a payment, and 5.8 B at the standby gateway. In an overload they cost 4 to 8 B, where all overhead has a limit of 8.
- **Cause:** Once a gateway's payments have gone unconfirmed for a second, it claims their range. Each peer then answers every payment that the flood brings from it with 9 B of `Kept`, although the gateway can name only 8,192.
- **Tried:** In `a88cea34`, a link on which the flood had brought over 512 in one tick gave none. Control messages then cost 0.12 B in the same run.
  But a node fell behind in the simulation `a_heavy_flood_that_is_seconds_late_leaves_nothing_to_the_repair`, which passes with that one rule switched off. Why was not traced, and it was taken back.
- **Test:** `a_heavy_flood_should_get_no_receipts_but_a_light_one_and_what_is_pulled_do` is expected to fail.
