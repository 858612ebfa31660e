# T251: on a full disk, the debts of many peers could lose their debtors

- **State:** fixed. It was in no release, and has not been shown on real nodes.
- **Found by:** Reading the code, after a lead from testing of the operator's tools.
- **How it showed:** In a unit test, 32 peers with many debts each were saved as a debt of nobody, which no peer can settle.
- **Cause:** Each debt was abridged by itself, and about 200 such lines fill the room.
- **Fix:** The abridged debts of one debtor become one, both there and when too many wait for a sync.
- **Test:** `many_debts_of_each_of_many_peers_keep_their_debtors_on_a_full_disk`.
- **Cost:** None.
