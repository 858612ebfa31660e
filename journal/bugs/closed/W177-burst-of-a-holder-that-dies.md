# W177: the rest of a burst was denied once its holder had been dead for 30 s

- **State:** fixed. The first 30 s had been cured by [W173](W173-burst-behind-a-thin-uplink.md).
- **Found by:** the attack on the fixes of the clients.
- **How it showed:** One of a node's two seeds accepts 3,000 payments behind a line of 100 kB/s, and is killed after flooding them for 4.5 s. The node holds 258. It denied the rest at once, and later from 30 s on.
- **Cause:** The holder's answers waited behind the burst, so no comparison had shown it yet. Announcements were not entered in the record, and a peer whose answers were only late left no debt.
- **Fix:** What a peer announces of its own clients' payments, it has shown. If it is heard 2.5 s and four round trips later and they have not all come, their slices are unresolved, and are a debt with all stamps up to the present.
  A peer that dies silently is not heard that late, so this is not [H81](H81-silent-death-leaves-a-debt.md) again.
- **Test:** `protocol: the_rest_of_a_seeds_burst_is_not_denied_however_long_that_has_been_dead`, and the case `burst_is_denied_once_its_holder_dies`.
- **Cost:** No fingerprint can prove those stamps. So if the holder never comes back, they stay [unproven](T33-unproven-for-a-lifetime.md) until they expire, even if other peers bring the rest.
- **Left:** A holder that dies in the first 2.5 s, as in [W48](W48-backlog-that-comes-by-other-peers.md).
- **Attacked:** The fix was attacked on real nodes. [The list of tests](../../testing.md) has the finds.
