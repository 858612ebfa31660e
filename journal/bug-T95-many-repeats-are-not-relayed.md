# T95: thousands of repeats with `until=relayed` get `relayed: false` on a healthy network

- **State:** open. `true` is never wrong.
- **Found by:** testing of the clients.
- **How it showed:** Of 8,000 payments that all nodes held, repeated at once, a tenth to a quarter were `false` after 10 s. One batch of 1,000 passes, and so do 8,000 new ones.
- **Cause:** By reading: a peer that has forgotten their short IDs must fetch each body again, which earns the sender no window, so the announcement lapses.
- **Tried:** Nothing.
- **Test:** The case `repeats_are_not_relayed` is expected to fail.
