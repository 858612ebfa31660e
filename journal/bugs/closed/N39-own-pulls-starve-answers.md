# N39: a holder's own pulls used up what it had for answering

- **State.** Fixed.
- **Found by** testing of delivery.
- **How it showed.** After a short cut, 150,000 payments with one stamp and no parents came at 8 in every 15 to 40 s, and expired.
- **Cause.** In a stuffed slice no subset can be proven, so the holder kept pulling it on speculation. That was paid from the budget of work out of which it answers the same peer, so it refused nearly every pull. The rest were for 8 payments, which do not pay for reading the slice.
- **Fix.** The node's own pulls have a budget of their own (`repair/mod.rs`). Once a slice that is stuffed at the peer has begun to come, a pull asks for enough to pay for reading it. Its pages are up to twice as full, so there are fewer reads.
- **Test.** `one_stamp::a_holders_own_pulls_do_not_use_up_what_it_has_for_answering`; `audit/cases/holders_own_pulls_starve_a_large_slice.py`.
- **Cost.** Peers that both ask in vain and make false claims can waste twice the processor time that they could with the two together: a third of a core for 152 of them.
