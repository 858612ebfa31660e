# N30: under `--max-upload`, strangers' probes held up a peer that was catching up

- **State:** fixed. It came with the fix of [T21](T21-comparisons-exceed-the-cap.md).
- **How it showed:** In a story, 16 strangers kept probing a node that was capped at 100 kB/s. A new peer needed 115 s for a history of 2,400 payments, and 17 s without that fix.
- **Cause:** Once answers had overdrawn the limit, every peer's questions waited and were cut to one query, whoever had overdrawn it. A sweep then also yields for 3 s after each answer.
- **Fix:** Half of the limit is divided among the peers. One that is within its share is answered at once and in full (`questions.rs`). That peer needs 17 s again.
- **Test:** `strangers_that_overdraw_the_operators_cap_do_not_hold_up_a_peer_that_catches_up`.
- **Cost:** None that showed: crowds that catch up are sent 100 to 102 kB/s. Many strangers still make the share small. Beside 100 the peer needs 66 s, where it needed 123 s, and 28 s without T21's fix.
- **Failed attempts:** Dividing three quarters of the limit, or all, made that 41 and 28 s. But 96 honest peers were then sent 106 and 124 kB/s.
- **Attacked:** In stories, with 4 to 32 strangers that began 0 to 40 s before the peer, or came back as new ones every 2 or 5 s, and with four times the cap. The peer needed 6 to 24 s, and 7 s with no strangers.
