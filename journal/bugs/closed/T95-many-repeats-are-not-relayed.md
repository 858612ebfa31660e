# T95: thousands of repeats with `until=relayed` get `relayed: false` on a healthy network

- **State:** fixed. `true` was never wrong.
- **Found by:** testing of the clients.
- **How it showed:** Of 8,000 payments that all nodes held, repeated at once, a tenth to a quarter were `false` after 10 s. One batch of 1,000 passes, and so do 8,000 new ones.
- **Cause:** By reading: a peer that has forgotten their short IDs must fetch each body again, which earns the sender no window, so the announcement lapses.
- **Fix:** The node first asks one peer, with the question that precedes a 404 and no fuel to forward it (`flood/repeats.rs`). That gives half of each ID, and only a "held" with the other half counts. What is not held, or gets no reply in 2 s, is announced as before. So is everything if no peer it trusts can be asked.
- **Not built:** Matching the fingerprint of a slice says nothing while that slice keeps gaining. Using the waves of denials would ask every peer, out of the budget that 404s need.
- **Test:** The case `repeats_are_not_relayed`. Of 8,000, 512 were `false` after 10 s, and now none is, within 0.3 s.
- **Cost:** 10 bytes for each repeat, and about as many back.
