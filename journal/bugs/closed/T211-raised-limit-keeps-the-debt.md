# T211: a raised limit did not apply

- **State.** Fixed.
- **Found by.** Testing of the operator's tools.
- **How it showed.** After a reload: "at its limit of 100000 reads-per-second; try again in 488906 ms".
- **Cause.** What a customer owed was kept as a time, at the old rate.
- **Fix.** It is scaled by the two rates, and never grows.
- **Test.** `a_raised_limit_shortens_what_is_owed`, and the case `raised_limit_does_not_apply`.
- **Cost.** None.
