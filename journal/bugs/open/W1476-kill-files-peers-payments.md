# W1476: a kill can make dead letters of peers' payments

- **Kind:** Wrong answers
- **Summary:** A gateway that is killed, and stays down for a `ttl`, can file as dead letters a few hundred payments that its peers had sent it.
- **State:** open, and no fix has been tried. With syncs of 20 ms, 3 kills of 16 filed 120 to 380. 0.3.0 filed none in 24. It came with [the cure of a folder that goes back](../../decisions/letting-go.md#a-folder-that-goes-back-without-its-pool), which is a loss.
- **Found by:** a test of the fixes to the pledge and the gaps.
- **Cause:** By reading. The pledge's end stops at the first own payment that awaits its sync, and a start in the same boot takes all beyond it for pledged.
- **To try:** Write with the head where the log ended, so that a start can tell a kill from a folder that has gone back.
- **Test:** The case `kill_makes_dead_letters_of_other_nodes_payments`.
