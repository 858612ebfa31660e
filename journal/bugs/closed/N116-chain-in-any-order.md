# N116: a saved chain that was submitted out of order expired at a sound node

- **State.** Fixed.
- **Found by.** Testing of the clients.
- **How it showed.** 65 of 3,000 links were paid. The fix of W270 caused it.
- **Cause.** Batches were cut in the order of the calls, and a parent that is on its way is no longer in the outbox.
- **Fix.** A payment is due only after those of its parents that are on their way.
- **Test.** The case `saved_chain_in_any_order_is_never_accepted`.
- **Cost.** None.
- **Elsewhere.** `submit --whole` got only 759 through, in `16d6c9c3` too. It now sorts what it has set aside in the same way.
