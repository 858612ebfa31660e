# W334: digests left out a backlog that was crossing a full dialler

- **State:** fixed. `16d6c9c3` has it.
- **Found by:** Testing of the record of clients' requests.
- **How it showed:** 300 payments of 20 kB crossed a full node in 30 s. The listener that it had dialled gave whole digests and listings all that time, and was not `partial`.
- **Cause:** Through an inbound peer, only 100 payments a second counted as a backlog. That dates from when no dialler could stop a denial.
- **Fix:** Any carrier counts once a circuit has delivered through it, and its far end shows 32 more.
- **Test:** `nor_if_its_carrier_has_dialled_in`, and the case `digest_omits_a_backlog_that_is_crossing_a_full_dialler`.
- **Cost:** A dialler that poses as a carrier can stop denials for 20 s with each valid payment. It could already do so by replying `Unable`.
- **Not changed:** The full peer's eight examples of what it lacks were all held by the asker, so they stopped nothing. They are only an extra check, of payments that have reached none of the asker's peers.
