# W50: restarts kept a lone node from ever believing a step of its clock

- **State:** fixed. The fix for [W44](W44-clock-set-ahead-during-a-downtime.md) had caused it.
- **How it showed:** A lone node's clock was set an hour ahead, and it was restarted every 2 s. What it accepted then was due to expire in 8 s, and was served for 22. One that had been suspended went on serving what had expired meanwhile, even after a restart.
- **Cause:** Each run renewed the file `expiry` with a time that lagged the wall clock, and began its lifetime of doubt anew. That also destroyed the uptime's evidence that a suspension had been real time.
- **Fix:** The file is not renewed while hiding lags the wall clock. Once it is older than the longest life of a payment, it is ignored.
- **Test:** `node: nor_do_restarts_keep_it_from_believing_that_clock_after_a_lifetime`.
- **Cost:** If the clock is stepped after a reboot and before the time is next saved, which takes up to 30 s, a further restart hides by that clock, as the reboot itself would have.
- **Attacked:** By reading, which showed [W52](W52-slow-stop-passes-for-a-step.md). Then on lone real nodes with a `ttl` of 10 s, with random stops, kills and steps forward for 70 s. Nothing was served beyond a further lifetime.
  Two steps showed [W54](W54-second-step-ahead.md). The cost above also showed once, for a step that came within a moment of a new folder's first payment, before any time was saved: [W58](W58-step-after-the-first-payment.md).
