# W189: bridges doubled the payments of a wallet whose clock was over a minute ahead

- **State:** fixed.
- **Found by:** testing of the clients.
- **How it showed:** With a clock 90 s ahead, about 160 of 200 payments became two transactions. There was no fault.
- **Cause:** [W137's wait](W137-healed-payments-come-back-doubled.md) was only for a payment that another bridge would stamp later. These reached the other bridges by the legacy network first, and were stamped a step earlier.
- **Fix:** A payment gets its time to spread whenever another bridge would give it any other stamp.
- **Test:** The case `wallet_ahead_doubles_at_bridges`; `bridge: a_payment_that_is_stamped_over_a_minute_ahead_needs_time_to_spread_too_unless_that_stamp_is_its_parents`.
- **Cost:** Such a wallet's payments reach the legacy network 15 s later.
- **Attacked:** Only its case was run again. [The list of tests](../../testing.md) has the finds.
