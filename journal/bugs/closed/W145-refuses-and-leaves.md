# W145: a node denied at once what a peer held that had refused to compare, and was restarted

- **State:** fixed.
- **Found by:** a lead of the testing of answers.
- **How it showed:** In a story. One of two outbound peers refused all comparisons, as one with a thin uplink does, and was restarted. The node, which had refused to deny until then, denied that peer's payments.
- **Cause:** It had shown nothing, so it left no debt. Only a catch-up waited for such a peer.
- **Fix:** All stamps stay unproven for the same 30 s. After that it is a node that was never heard from. A lasting debt would let any death behind a thin line stop all digests until expiry.
- **Test:** `protocol: one_of_two_that_refuses_and_is_restarted_has_the_time_to_come_back`.
- **Cost:** 30 s of `not_ready`, even if the peer is back sooner.
