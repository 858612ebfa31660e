# W199: a holder that was back with an unreadable file settled its debt

- **State:** open in the corners below, which were found by reading and have no test. The rest is fixed.
- **Found by:** the attack on the fixes of the store. It is older than those.
- **How it showed:** A holder showed a backlog and was killed. It came back while the reads of that segment failed. Its peer, which had another whole outbound peer, denied the rest until the holder could read it.
- **Cause:** The holder leaves such a file out of its answers, and names its stamps only in its caveat. So it was covered, which ended the debt, and the other peer overruled the caveat.
- **Fix:** A cover does not end counts or samples that are unmet and lie in the debtor's own caveat. It is covered anew when that changes.
- **Test:** `protocol: a_debtor_that_is_back_and_cannot_read_what_it_owes_does_not_settle_that`, and the case `unreadable_holder_settles_its_debt`.
- **Cost:** A debtor that has really lost what it showed, and has a lasting caveat for another reason, leaves its debt standing for as long, as if it had stayed away.
- **Left:** A caveat does not give its reason, so debtors could wait for each other. So a cover still ends a debt whose counts others have met, and any once the holder has had its caveat for 30 s and is itself waiting for another peer.
  Those are denied as in [W185](bug-W185-doubt-fades.md).
- **Attacked:** The fix was attacked on real nodes. [The list of tests](testing.md) has the finds.
