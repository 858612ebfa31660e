# L98: after a link was reset, `relayed` was true for a child that no peer had admitted

- **State.** Fixed.
- **Found by.** Testing of the fixes of keeping.
- **How it showed.** Children waited behind a backlog of 70,000 on a thin line. Just after a reset their payers got `relayed: true`. The origin's disk was then destroyed, and they were nowhere, in three runs of three. `16d6c9c3` has it too.
- **Cause.** It is what the fix of [L84](L84-holder-has-not-synced.md) left. The children were announced again, and the peer gives a receipt for whatever it has seen. It marked that as unfit for a payer only if the new link had orphans, and these were the old link's.
  An orphan from any other peer did the same, as when a wallet sends one child to two nodes. Testing against a record of clients' requests showed it with no reset, between two listeners that had a link each way.
- **Fix.** The default is turned round: a receipt is unfit for a payer unless each member is known to be in the pool. The table of what has been seen has a bit for that, which only an admission or a look-up sets (`flood/seen.rs`). Nothing is new on the wire.
- **Test.** `protocol: nor_is_one_that_the_peer_has_as_an_orphan_of_another_link`, and the cases `relayed_is_true_for_an_orphan_after_a_reset` and `…_between_two_listeners`.
- **Failed attempt.** `8741d4c1` marked every receipt for an announcement. The case passed, but it was taken back for fear that no repeat could be `relayed`. That was a wrong guess too, since the origin does ask by ID. But each announced batch would have waited half a second for that.
- **Cost.** A batch whose short IDs collide waits that half second. One that merely shares its link with an orphan no longer does.
