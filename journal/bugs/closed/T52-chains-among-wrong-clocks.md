# T52: chains through wallets with wrong clocks healed late over a long line

- **State.** Fixed.
- **Found by** testing of delivery.
- **How it showed.** A hundred coins were spent on 1,500 times a second, and one payer in 20 had a wrong clock. Over a round trip of 400 ms a cut of 30 s took 45 s to heal, and 10 s with right clocks.
- **Cause.** The stamps bunch up ahead of the clock, where the flood's orphans leave stubs. Those counted as held, so a pull of their slice skipped them, and brought their children as new orphans. Each step along a chain then took round trips. And pulls kept within 16 slices of the oldest orphan, however long a round trip was.
- **Fix.** In a catch-up, a claim's first pull asks for the stubs too, unless the peer's orphans get nowhere (`repair/claim.rs`). Pulls reach 16 slices for each 64 ms of the round trip, up to 128. The case now takes 21 s.
- **Test.** `chains::chains_that_pass_through_wallets_with_wrong_clocks_heal_in_time_over_a_long_line`; `audit/cases/chains_among_wrong_clocks_heal_late.py`.
- **Cost.** While a catch-up lasts, a stub whose parent has still not come can be fetched once more for each new claim of its slice.
