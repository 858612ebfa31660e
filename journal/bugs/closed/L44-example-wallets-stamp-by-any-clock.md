# L44: the example wallets stamped by a clock that nobody confirmed

- **State:** fixed.
- **Found by:** testing of the clocks.
- **How it showed:** A new node, three hours behind, had yet to reach its seed. `wallet.py` and `curl.sh` printed IDs, and both payments vanished when the clock was put right. `wallet.html` had the same mistake.
- **Cause:** They took `time_ms` from the status, or from a `clock` answer, with no second clock.
- **Fix:** `wallet.py` and `wallet.html` follow [the library's rule](L43-client-stamps-by-an-old-vote.md), also before they wrap anew. `curl.sh` is shorter and stricter: its machine must agree with the node, and the node's peers must not disagree.
- **Test:** The case `example_wallets_stamp_by_an_unconfirmed_clock`, which CI runs, and a test of `wallet.html` in a browser.
- **Cost:** `curl.sh` does not pay from a machine whose clock is out by over `max-clock-error`.
