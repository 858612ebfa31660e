# W345: while a dialler with a backlog was paused, its listener's peers gave digests without that

- **State:** fixed.
- **Found by:** Testing of the fixes of denials.
- **How it showed:** From about 5 to 10 s into the pause. The listener itself refused, and no peer of the node that answered held those payments.
- **Cause:** The backlog had sent the listener back into a catch-up. What its linked peers have more is then mere hearsay to its other peers, which a sure peer overrules. Only the debt bound them, once the link had ended.
- **Fix:** A peer that falls silent while it is supplying a backlog, and still owes some, cannot be asked by anyone. So the node doubts every range at first hand, whatever state it is in (`standing` in `readiness/standing.rs`).
- **Test:** The case `digest_omits_the_backlog_of_a_paused_dialler`.
- **Cost:** The peers of such a node give no digest until that peer speaks again, or its link ends.
- **Wrong guess:** By reading, that the dialler's stamps stopped being unproven once it had stopped supplying. Three attempts went by that, and the case failed with each: counting a silent peer's differences,
  keeping all stamps unproven while it is silent, and the same while a pull is open. The story in `unadmitted.rs` passed with those too, so it only guards the simpler form. One trace of the real listener showed the catch-up.
