# H22: nodes that hold the same stay unsure, after a holder that could not read is restarted

- **State.** Open. It came with the fix of [W1](bug-W1-denials-while-behind.md) and its family: the case passes on `4d7d72a`.
- **How it showed.** In the audit's `doubt`, three wiped nodes had everything a second after the holder came back. None gave a digest in the next 30, 60 and 90 s, at which they were judged in turn,
  and one was not ready for two minutes, until it was wiped again. With three nodes and no load, all say `not_ready` for 30.5 s. No answer was wrong.
- **Cause.** By reading, a link that ends before its peer has said what it holds starts a wait of 30 s (`Debts::add_unheard`), which that peer's return does not end.
  Links came and went throughout the long stall, and probably started that wait anew.
- **Fix.** None yet.
- **Test.** `audit/cases/all_wait_for_a_holder_that_is_back.py`, which is expected to fail and shows the first 30 s. `audit/run --trial doubt` shows the rest.
- **Cost.** None.
