# T1730: a gateway whose receipts are late gets one for each payment from every peer

- **State:** fixed.
- **Found by:** profiles of `surge-outage.toml`.
- **How it showed:** With 5 nodes at 150,000 tx/s, control messages cost 1.7 B a payment, and 5.8 B at the standby gateway. In an overload they cost 4 to 8 B, where all overhead has a limit of 8.
- **Cause:** Once a gateway's payments have gone unconfirmed for a second, it claims their range. Each peer then answered every payment that the flood brought from it with 9 B of `Kept`, although the gateway can name only 8,192.
- **Fix:** A link on which the flood has brought over 512 of them in one tick gives no receipts for that tick. Control messages cost 0.12 B in the same run.
- **Test:** `a_heavy_flood_gets_no_receipts_but_a_light_one_and_what_is_pulled_do`, in the protocol's `absence` tests.
- **Cost:** Above 5,000 tx/s from one gateway, its claim ends by a comparison, and so a little later.
