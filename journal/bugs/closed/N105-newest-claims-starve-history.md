# N105: a peer whose newest pulls filled its line never pulled an older slice

- **State:** fixed for circuits, where it showed. Links keep the old order.
- **Found by:** The stories for N103. It was not shown on real nodes.
- **How it showed:** Once clients were held to the pace of a circuit, new payments crossed in 4 s, and a few from the first seconds were still lacking after 107 s.
- **Cause:** Claims to what the flood has just missed always went first. Along a circuit every claim is one.
- **Fix:** Along a circuit, one pull in eight goes oldest first, if the oldest claim has waited 3 s.
- **Test:** `busy::pulled::so_does_one_that_gets_receipts_from_a_dead_end`.
- **Failed attempts:** The first guess was that no new pass began, but the slices were claimed all along. A turn for history each second made new payments 37 s late on a line of 30 kB/s, presumably since each pull there takes over a second. Giving links the same turn left a peer 92 s behind on seed 284 of the search for `busy`, for a reason that was not found.
- **Cost:** What the flood has missed can wait for one more pull.
