# T2: what was accepted before a thin uplink was noticed came late

- **State.** Open.
- **How it showed.** 11 to 22 s, since all that is accepted until then has to leave too.
- **Cause.** A receipt counted as prompt by a timeout that the node's own queue lengthened. Meanwhile it pushed three copies of everything.
- **Test.** None of its own.
- **Failed attempts.** Judging the line by late receipts, in three stages, cured the scenarios of T1 and T3. But two simulations of nodes that are short of processor time then failed, so it is not in.
