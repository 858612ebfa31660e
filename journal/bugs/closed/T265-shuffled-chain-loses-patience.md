# T265: a shuffled chain was given up while it was getting through

- **State.** Fixed.
- **Found by.** Testing of the clients' fixes.
- **How it showed.** At 50 a second and a patience of 5 s, half of 600 links ended `Unconfirmed`.
- **Cause.** After N116, parents went first, but the patience was still renewed by the order of the calls.
- **Fix.** At a limit, any payment that gets through renews it.
- **Test.** The case `saved_chain_runs_out_of_patience_while_it_gets_through`.
- **Cost.** None.
