# T116: an early child was answered after 10.5 s

- **State.** Fixed. No release had it.
- **How it showed.** In a record of clients' answers with wrong clocks (seed 552013), seven batches were answered after 10.3 to 10.5 s. The contract allows 10. Each ended during a silent cut, and had both an early child and a stamp that was too old.
- **Cause.** A batch is judged as a whole, so the child held it for 8 s. Only then were the peers asked about the stale member, as `clock` requires, and a silent peer makes that take 2.5 s. Each step had a limit, and their sum had none. The first guess, `blame_aged_stamps`, was the step after that one.
- **Fix.** The question and the look-up behind it share one deadline, 9.2 s after the body came (`node/src/api/submit.rs`). Without the peers' replies a stale member gets `busy`, and a child `missing_parents`.
- **Test.** `an_early_child_is_answered_within_ten_seconds_beside_a_member_that_a_silent_peer_is_asked_about`.
- **Cost.** In such a batch, peers have about a second to reply. If one is silent, the stale member gets `busy` where it would have got `clock` a second later.
