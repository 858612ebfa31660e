# L98: after a link is reset, `relayed` is true for a child that no peer has admitted

- **State.** Open.
- **Found by.** Testing of the fixes of keeping.
- **How it showed.** Children waited behind a backlog of 70,000 on a thin line. Just after a reset their payers got `relayed: true`. The origin's disk was then destroyed, and they were nowhere, in three runs of three. `16d6c9c3` has it too.
- **Cause.** It is what the fix of [L84](../closed/L84-holder-has-not-synced.md) left. The children are announced again, and the peer gives a receipt for whatever it has seen. It marks that as unfit for a payer only if the new link has orphans, and these were the old link's.
- **Fix.** None yet. `8741d4c1` marked every receipt for an announcement, on the wrong guess that the origin then asks by ID. The case passed its one run. But by reading, the origin only announces again, so no repeat could have been `relayed`, and it was taken back. The peer has to look in its pool for what was announced, or the origin has to ask by ID.
- **Test.** The case `relayed_is_true_for_an_orphan_after_a_reset` is expected to fail.
