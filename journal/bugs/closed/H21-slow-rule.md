# H21: a slow validity rule got honest peers closed, and stalled a catch-up

- **State:** fixed.
- **How it showed:** A rule of 2 ms on one thread, and 32 peers that each held 20,000 transactions stamped within 2 s. After
  90 s the node held 17,009, had checked 42,497, and had replaced over a hundred links.
- **Cause:** A link reads nothing while its message waits for the rule, so both ends took it for dead. Meanwhile the same
  transactions were pulled from other peers, and checked again.
- **Fix:** A link that waits tells the protocol so twice a second, which counts as a sign of life and sends one. The last 28,000
  or more that passed are not checked again. Links share the rule's threads by the time that they cost, with half for
  outbound ones.
- **Test:** `neither_end_closes_a_link_whose_message_waits_for_the_rule_for_longer_than_a_peer_may_be_silent`, and those of
  `node/src/validator.rs`. The same catch-up took 44 s, with 20,000 checks and no link closed.
- **Cost:** 2 MB, on a node with a rule. The copies are still downloaded.
- **Attacked:** By reading only, which found nothing.
