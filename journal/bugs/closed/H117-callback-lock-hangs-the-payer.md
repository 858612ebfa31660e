# H117: a Python payer hung if its callbacks took the lock under which it submitted

- **State.** Fixed.
- **Found by.** Testing of the clients.
- **How it showed.** 24,089 of 40,000 were sent, and the program never went on.
- **Cause.** Callbacks that had yet to run counted against the room for payments.
- **Fix.** They do not count once one has run for a second.
- **Test.** The case `python_callback_that_takes_a_lock_hangs_the_payer`.
- **Cost.** Behind a callback that is stuck, the queue of callbacks is as long as the program makes it.
- **Considered.** Never counting them, by which any slow callback would let that queue grow without bound.
- **Missed at first.** The second began anew for each callback, so a payer could crawl at a few payments a second. The case showed that in one run of about six. Now they do not count until all that were then due have run.
