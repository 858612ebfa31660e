# W24: a node whose clock was behind told a wallet to pay again

- **State:** fixed.
- **How it showed:** Three hours behind, and refuted by its peers, it answered `clock` to a repeat that all others had held for 11 s, with its wrong time to stamp anew by.
- **Cause:** Only a stamp that looked too old counted as a possible repeat. By such a clock every repeat looks too new.
- **Fix:** While its clock is refuted, a node answers `busy` where it would have answered `clock`.
- **Test:** `a_node_whose_clock_is_refuted_does_not_blame_the_stamp_of_a_repeat`.
- **Cost:** None. A new folder that has yet to meet a peer has no evidence, and still trusts its clock.
- **Failed attempts:** The same rule inside the protocol failed a test of the simulator, which counts those verdicts. The driver applies it, as the API does the one for old stamps.
- **Attacked:** By reading. No hole was found.
- **Also, by reading:** A node with a new folder, no peer yet and a clock that is behind still says `clock` to a stamp that looks too new. The contract asks for that: with no evidence it trusts its clock, and only a stamp that is too old gets `busy`.
