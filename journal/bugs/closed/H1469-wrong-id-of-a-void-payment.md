# H1469: one read by a wrong ID of a void payment stopped digests until expiry

- **State:** fixed.
- **Found by:** a test of the core.
- **How it showed:** A node that had joined after a revocation was asked for a void payment by its plain SHA-256. It awaited that ID from then on, and neither it nor its peer gave a digest.
- **Cause:** A peer proved half of the ID from its raw pool. The asker kept its client's ID as a name, which only the real payment's arrival ends, and a void one never comes.
- **Fix:** A reply leaves out what is void, as all else that a node says does. The evidence goes ahead of it, so the right ID still gets 410. A peer of 0.3.0 can still cause it.
- **Test:** The case `wrong_id_of_a_void_payment_stops_digests`.
