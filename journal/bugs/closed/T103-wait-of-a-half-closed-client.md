# T103: `wait=` was cut short for a client that had closed its side

- **State:** fixed.
- **Found by:** comparing the documents with the contract.
- **How it showed:** Such a client got `busy` after 15 s, and not the transaction when it came, or the usual answer once its time was up.
- **Cause:** [H12](H12-gone-waiters-keep-seats.md)'s limit on the work for a client that may be gone.
- **Fix:** A wait for one transaction costs no work, so the 15 s begin when it has ended. It still has only a seat that nobody else needs. Pages and streams, which can cost work, keep the limit.
- **Test:** `the_node_does_not_wait_for_ever_for_a_client_that_may_be_gone`.
- **Cost:** A payee that has gone can keep such a seat for 5 minutes.
- **Attacked:** The fix was attacked on real nodes. [The list of tests](../../testing.md) has the finds.
