# H7: requests to dial back kept a pinned peer away

- **State:** fixed.
- **How it showed:** Strangers kept asking to be dialled back at a pinned peer's address, and the pin had no link for minutes.
- **Cause:** The outcome of the node's own dial was taken for that of a dial-back, as long as one was under way.
- **Fix:** No dial-back goes to an address that the node is dialling for a pin, a slot, a lost peer or a feeler.
- **Test:** `requests_to_dial_back_keep_no_pinned_peer_away`.
- **Cost:** None: an honest listener that asks is being dialled anyway.
- **Attacked:** Held, for a seed and a lost peer too, and after cuts of up to 400 s. The slowest link took 10.8 s.
  It is also the way `dial-backs` of `lab/hostile`. Scenarios have no pins, so `dial-backs.toml` passes without the fix too.
