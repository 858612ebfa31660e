# T266: `submit --whole` gives up a long shuffled chain under a limit

- **State.** Open.
- **Found by.** Testing of the clients' fixes.
- **How it showed.** 2,000 links at 50 a second: status 3, with one paid. 600 get through.
- **Cause.** It sorts only what a node has refused, so each line first uses the allowance to hear `missing_parents`.
- **Fix.** None has been tried. It would have to read ahead, and set aside unsent what descends from a line that is aside.
- **Test.** The case `submit_gives_up_a_shuffled_chain_under_a_limit` is expected to fail.
