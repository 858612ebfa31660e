# H22: nodes that hold the same stay unsure, after a holder that could not read is restarted

- **State.** Fixed. It came with the fix of [W1](W1-denials-while-behind.md) and its family: the case passes on `4d7d72a`.
- **How it showed.** In the audit's `doubt`, three wiped nodes had everything a second after the holder came back. None gave a digest in the next 30, 60 and 90 s, at which they were judged in turn,
  and one was not ready for two minutes, until it was wiped again. With three nodes and no load, all say `not_ready` for 30.5 s. No answer was wrong.
- **Cause.** Two.
  1. A link that ends before its peer has said what it holds starts a wait of 30 s, which that peer's return did not end.
  2. A peer that delivers and will not say how much more it has leaves a debt that no count can meet. Only its return ends that, and it returns with a new key.
     The debt of the link that *it* had dialled had no address, so nothing tied it to the peer that came back. Two nodes of that run ended with such a line in `debts.txt`.
- **Fix.** The wait is kept for each peer, and ends like a debt: when that peer is back and has been covered. Both links of a peer know where it was dialled, and so do their debts.
  A holder that only dials is known again by its *pseudonym*: a hash of a secret in its folder and of the address that it has dialled. Ending its debt on another peer's word would let any stranger end it.
  One that comes back with a new folder, or from another IP address, is another node, and the debt stays.
- **Test.** `recovery::a_holder_that_left_unheard_is_waited_for_only_until_it_is_back` (22.8 s without the fix), `what_a_peer_owes_on_its_own_link_ends_when_it_is_back_at_its_address_with_a_new_key`,
  `audit/cases/all_wait_for_a_holder_that_is_back.py` and the audit's `doubt`. For the pseudonym, `recovery::so_is_one_that_only_dials` and the test after it.
- **Cost.** The inbound link of a peer that the node also dials now leaves a debt that binds like an outbound one's. One message of 18 bytes for each link, and the file `secret`.
  A listener can tell that a dialler at one IP address has been there before.
- **Attacked.** A peer that was back with a new key before its dead link had closed ended its own debt without being compared with, and the node denied
  (`a_debt_is_not_ended_by_its_peer_being_back_with_a_new_key_before_the_old_link_has_closed`). Every link of that peer is now opened again, however it is known.
  A listener sees the same pseudonym from any IP address, so it could have matched a node behind Tor with the same node dialling directly. The secret now differs for each proxy
  (`a_node_behind_a_proxy_is_not_the_one_that_dialled_directly`). Clones of one disk, with one path and behind one IP address, still pass for each other.
