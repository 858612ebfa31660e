# W64: a capped listener's refusals renewed its diallers' proof

- **State:** fixed.
- **Found by:** testing from outside. It was reproduced on `9969ad98` by the case, with four diallers behind a listener with `--max-upload 200kB`, which is offered 1,000 payments a second.
- **How it showed:** With no fault, a dialler was ready and gave 404 for payments that its only peer had held for up to 24 s.
- **Cause:** Any echo renewed the lease, even one that refused every part, or answered a ping. With nothing shown, nothing was overdue.
- **Fix:** A peer's record has the oldest probe that it has not answered in full. If the peer is heard 2 s after that, it counts as having shown anything. It is part of [one rule](../../decisions/one-record-for-each-peer.md).
- **Test:** The case `refusals_renew_the_lease`, and `protocol: a_peer_that_refuses_to_say_what_it_holds_renews_no_proof_and_nor_does_another_for_it`.
- **Cost:** A node whose peer refuses for lack of uplink is unready meanwhile, and after 30 s only refuses to deny.
