# N100: a new seed was ignored once 8,192 addresses were known

- **State.** Fixed.
- **Found by.** Testing of the operator's tools.
- **How it showed.** The log said `reloaded`, the seed was never dialled, and a payment stayed alone.
- **Cause.** The limit on seeds was compared with all entries.
- **Fix.** It is compared with the seeds.
- **Test.** `a_new_seed_is_soon_dialled_however_many_silent_addresses_the_book_has`, and the case `new_seed_is_ignored_by_a_grown_address_book`.
- **Cost.** A full book grows by the seeds that a reload adds.
