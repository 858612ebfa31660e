# H1457: a sponsor that booted with a fast clock endorsed nothing for hours, and said that it was ready

- **State:** fixed.
- **Found by:** a trial of a network with an owner, as a new user.
- **How it showed:** The machine booted 3 h ahead, and was put right within seconds. `pay` failed for 3 h, and `/readyz` was 200.
- **Cause:** The sponsor took the time of a node on the same clock, which no peer had told the time yet, and saved a bound by that.
- **Fix:** It [waits for that node to reach the network](../../decisions/opening-a-book.md). If a book is over 14 s ahead all the same, the log and `/readyz` say for how long, and wallets get `unavailable`.
- **Test:** The case `sponsor_that_booted_with_a_fast_clock_is_ready_and_endorses_nothing`.
