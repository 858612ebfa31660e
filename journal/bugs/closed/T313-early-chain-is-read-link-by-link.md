# T313: beyond 64 MiB of early payments, a bridge read the legacy pool again for each link

- **State:** fixed.
- **Found by:** testing of the clients and connectors.
- **How it showed:** The child of a chain of 60 that was dated over an hour ahead crossed after 88 s and 42 replays.
- **Cause:** The fix of [W341](W341-children-double-during-a-restart.md). Of a payment for which it had no room, a bridge kept only the time, so it learnt of each parent when the child had come again.
- **Fix:** It also keeps the IDs of up to four early parents, and has all ancestors that lack an envelope read in one replay.
  - *Rejected:* to recall every early payment that is near. In the case that would wrap 72 MB which no child needs.
- **Test:** The case `bridge_reads_an_early_chain_again_link_by_link`.
- **Cost:** 16 bytes for each early payment, and 32 for each such parent. Ancestors that only a fifth early parent leads to take a further replay.
