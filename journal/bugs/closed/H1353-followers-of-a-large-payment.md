# H1353: three large payments ended a node that had 10,000 followers on slow lines

- **State:** fixed.
- **Found by:** a test of a node at its limits.
- **How it showed:** Three payments of 65,536 B took the node from 263 MB to its limit of 1 GiB, where 476 MB are allowed.
- **Cause:** Each follower got a chunk of its own with at least one whole line, of 87 kB, whether or not there was room. Pages, events, frames, `GET`s and waits did the same. Lookups, digests, the status and the metrics never asked,
  and a batch of up to 1 KiB could have 50 kB of answers without asking either.
- **Fix:** All of those borrow from [one budget](../../decisions/memory-for-clients.md) first, and a read that finds no room waits in line and holds nothing. A large body, and the list of voids, are kept once for all who are being sent them.
- **Test:** `followers_of_one_large_payment_share_it` and `readers_of_large_payments_wait_for_memory_and_skip_nothing`. The cases are `followers_of_a_large_payment_take_a_gigabyte`, in which the node now takes 293 MB and hangs up on nobody,
  and `slow_readers_of_every_route_stay_within_the_memory`.
- **Cost:** Behind 7,000 clients that ask for 2,000 different large payments and read nothing, another's large payment waited up to 12 s. Answers of up to 2 KiB never wait.
