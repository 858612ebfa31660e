# T49: an old claim was put back over the newer one

- **State.** Fixed.
- **Found by** testing of delivery.
- **How it showed.** A peer said that it had 30 in a slice, and then gained 20,000 there. They came at 67 a round trip.
- **Cause.** A claim that was cut short replaced what the peer had said meanwhile, and its count limited each pull.
- **Fix.** It takes in the newer count. And whatever the peer has said, each pull may bring as many as all before it have (`repair/claim.rs`).
- **Test.** `one_stamp::what_a_peer_has_gained_since_it_spoke_does_not_come_at_the_pace_of_its_old_count`; `audit/cases/stale_claim_throttles_a_slice.py`.
- **Cost.** None to speak of.
