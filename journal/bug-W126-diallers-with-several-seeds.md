# W126: after a blackout, a listener denies what diallers with several seeds hold

- **State:** fixed. It was left of [W77](bug-W77-listener-does-not-wait.md).
- **Found by:** the attack on the fix of W77.
- **How it showed:** Diallers with four seeds started first, and accepted payments. One seed came back 20 s later, and denied those for 1 to 2 s, in 5 runs of 12.
- **Cause:** It waits 3 s for its former diallers. But a node that has just started dialled only two silent addresses that often, and the others up to 6 s apart.
- **Fix:** While a node has no link, every seed that does not answer is dialled as a lost peer is, up to half as many as the node has slots ([N57](bug-N57-dead-seeds-push-out-a-lost-peer.md)).
- **Test:** `protocol: and_though_they_have_been_restarted_and_have_other_seeds`, and the case `diallers_with_several_seeds_come_back_too_late`.
- **Cost:** More dials of seeds that are down. A listener can still be dialled too late by a restarted node that has other links, or does not have it as a seed. Doing the same for nodes with links made two simulated heals later than their tests allow.
