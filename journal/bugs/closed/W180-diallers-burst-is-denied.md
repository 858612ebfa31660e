# W180: a dialler's burst was denied while it was coming over a thin line

- **State:** fixed. It needed no fault.
- **Found by:** the attack on the fixes of delivery. It is older than those.
- **How it showed:** A node that only dials accepted 8,000 payments behind 1 Mbit/s. Its listener, which has two whole outbound peers, denied the rest for 24 s while it got 300 a second. With three listeners it was 46 s.
- **Cause:** An inbound peer was heeded only if pulls brought about 1,000 a second, or while it had claimed over 500 more. What came by the first hop did not count, and it claims only a little ahead.
- **Fix:** Each payment of a backlog earns an inbound peer 12 ms of belief, so that it takes nearly 100 a second to keep that. Old stamps that are pulled count, and late ones that it floods while its own clients' payments queue.
  While it is believed and goes on, all stamps are [unresolved](W40-backlog-among-shared-payments.md#a-range-whose-hash-differs). That adds no comparison, and the node stays ready.
- **Test:** `protocol: bursts.rs`, and the case `diallers_burst_is_denied_while_it_comes`. The last denial comes after about 3 s.
- **Cost:** 404s and digests come back 3 to 5 s after the last of such a backlog. A stranger can stop them by 84 valid payments a second, or for 30 s by delivering some 500 and leaving.
- **Also:** It makes an honest dialler with late stamps stop 404s in spells: [T111](T111-thin-dialler-with-late-stamps.md).
- **Left:** A dialler whose line brings fewer, as with large payments, is still not heeded: [W184](W184-what-a-dialler-has-shown.md).
- **Attacked:** The fix was attacked on real nodes. [The list of tests](../../testing.md) has the finds.
