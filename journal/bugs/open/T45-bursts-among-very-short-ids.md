# T45: with very short IDs, bursts of late stamps took a minute to heal

- **Kind:** Late payments
- **Summary:** With `--short-id-bits` of 12 or less, huge bursts among wrong clocks can take a minute to heal.
- **State:** open. It has been seen only with `--short-id-bits` far below its default.
- **How it showed:** Seed 700046 of the search: four nodes, bursts of 50,000 tx/s, most stamps in whole seconds, a sixth of them late, and short IDs of 9 bits. A cut of 0.4 s took 60 s to heal, and 69% of the answers were `busy`. Everything arrived.
- **Cause:** The width of the IDs. With 12 bits the same case took 53 s. With the default it took 6.3 s and kept every promise. Collisions made the nodes send 22 million salted IDs; why that leads to `busy` was not traced.
- **Test:** `bursts_among_very_short_ids_heal_in_thirty_seconds` is expected to fail.
- **Attempts:** None.
