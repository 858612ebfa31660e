# T10: two tests of admission had been eased

- **State.** Fixed.
- **How it showed.** The throttle was allowed 15 s and 9 s to reopen, where it had been 11 and 6.
- **Cause.** One doubling time had to be both quick and cautious.
- **Fix.** It is quick up to the clients' usual rate, and [cautious beyond](../open/T4-overload-cycle.md).
- **Test.** `the_usual_load_is_back_in_6_s_after_10_s_shut_and_in_11_s_at_worst` has the old figures. The eased test stays beside it.
- **Cost.** None known.
- **Attacked:** see [the review of the tests](../../changed-tests.md#correctness-admission).
