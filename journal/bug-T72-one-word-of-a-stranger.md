# T72: one offer from a stranger that hangs up stops a seed's 404s until expiry

- **State:** open. It came with [one record for each peer](one-record-for-each-peer.md). No answer is wrong, and the nodes stay ready.
- **Found by:** the attack on that change.
- **How it showed:** A seed with no outbound peer had one dialler. A stranger offered one slice, and left after 0.4 s. Both nodes then refused all 404s and digests, also after restarts. Six strangers did the same beside five diallers.
- **Cause:** Without an outbound peer, inbound ones count in every rule. One of two is no minority, so what it showed is a debt, and nothing ends that but expiry.
- **Tried:** Nothing yet. An honest dialler that shows its payments and dies looks the same, and those were denied before. A debt could be asked to be borne out, or inbound peers be counted by netgroup. Until then, give a seed an outbound peer, or [forgive its debts](../docs/runbook.md#a-node-is-not-ready).
- **Test:** The case `one_word_of_a_stranger_who_leaves` is expected to fail.
