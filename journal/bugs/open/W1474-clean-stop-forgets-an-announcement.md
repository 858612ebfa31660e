# W1474: a clean stop forgets what a peer has just announced

- **Kind:** Wrong answers
- **Summary:** A node that is stopped within 3 s of a peer's announcement can deny what it had not fetched, if that peer goes for good meanwhile.
- **State:** open, and no fix has been tried. 0.3.0 has it too. The node had fetched 64 of 500, and called the rest absent.
- **Found by:** a test of the fixes to the pledge and the gaps.
- **Cause:** By reading. The flood hands an open announcement on only after 1.5 s or when its link ends, and nothing of a linked peer is saved before its first look. A stop drops its links without telling the protocol.
- **To try:** At a stop, end each link in the protocol, and save the gaps at once. That must leave no lasting gap after an ordinary stop.
- **Test:** The case `clean_stop_forgets_what_a_peer_has_announced`.
