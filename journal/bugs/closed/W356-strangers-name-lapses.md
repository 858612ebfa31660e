# W356: an ID that a stranger has named is left out of digests 30 s after it has gone

- **State:** fixed. A stranger's name no longer lapses, nor does a restart end it. It still stops no other node's digests. The cost is that one message from anyone stops a listener's digests of one slice's range until expiry, as one free payment did before. The test is `nor_is_what_a_stranger_has_named`. The rest of this page is from before that.
- **Found by:** Testing of the record of clients' requests.
- **How it shows:** A new dialler on a thin line names an accepted payment to its listener, and dies before it has delivered anything. That ID gets no 404. But after 30 s digests leave it out, and the status is not `partial`.
- **Cause:** That is `STRANGERS_TIME` in `holdings/named.rs`. Without it, anyone could dial in, invent one ID, hang up, and stop a listener's digests until expiry. The listener sees the same in both histories.
- **Attempt:** With no name counted as a stranger's, the test below gets its refusal, and the stories in `digests.rs` and `evidence.rs` still pass. The others were not run.
  It was not kept, since one message from anyone would then end the digests of a listener for two hours. Today that takes one valid payment first.
- **Test:** `nor_should_what_a_stranger_has_named_be` is expected to fail.
