# T190: one customer's keys shut out all others

- **State.** Fixed.
- **Found by.** Testing of the API.
- **How it showed.** 32 streams with 4 MiB of keys each got every other customer's page for two keys refused.
- **Cause.** The room for sets was first come, first served.
- **Fix.** Keys count towards a customer's fair share, and a set of up to 2,560 B is not counted at all.
- **Test.** `one_customers_sets_of_keys_leave_room_for_those_of_others`, and the case `one_customers_keys_shut_out_all_others`.
- **Cost.** Where there are customers, one can have 28 of the largest sets, not 32.
