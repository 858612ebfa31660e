# N117: `submit --outbox` lacked what a node had accepted before a kill

- **State.** Fixed.
- **Found by.** Testing of the clients.
- **How it showed.** The run was killed, or hung up on, while it waited for a receipt. The node died, and the next run's child failed.
- **Cause.** N107 again: the file was written only with the outcome. And SIGHUP was not caught.
- **Fix.** A whole transaction gets a draft first. A payload needs none, since nobody knows its ID until that is printed. SIGHUP ends a run as SIGTERM does.
- **Test.** The case `submits_outbox_lacks_what_was_accepted_before_a_kill`.
- **Cost.** A rename for each kept payment.
