# W294: digests left out a payment that a new dialler had proven

- **State:** fixed. It came with the fix of [T115](T115-a-name-stops-digests-until-expiry.md).
- **Found by:** Testing of what the documents mention and the list of bugs did not.
- **How it showed:** A dialler on a thin line proved its first payment, and was killed. From 30 s later, its listener's digests and whole listings left that out, and its status was not `partial`.
- **Cause:** A stranger's names stopped digests for only 30 s, since it may have invented them.
- **Fix:** A name that completes an ID which a client gave never lapses.
- **Test:** `evidence::what_a_new_dialler_has_proven_is_left_out_of_no_digest`, and the case `digest_omits_a_new_diallers_named_payment`.
- **Cost:** A stranger that can also use the API can stop that node's digests of one slice until expiry.
