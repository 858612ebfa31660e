# N109: a cut-off spare left a package a tenth of its allowance

- **State.** Fixed.
- **Found by.** Testing of the clients.
- **How it showed.** 600 of 1,500 were paid, and the rest failed after 182 s, though one node was sound throughout.
- **Cause.** Each limit moved the submitter on. The spare accepted 50, and held the only sender for 10 s while it waited for receipts.
- **Fix.** While the node that it has left for a limit has served within 5 s, it sends to another only if that has caught up.
- **Test.** The case `cut_off_spare_stalls_a_submitter_at_its_limit`.
- **Cost.** A spare that is catching up adds nothing to the allowance.
- **Elsewhere.** The Rust client asked a spare only whether it was alive. For receipts, it now asks whether that is ready.
