# W126: after a blackout, a listener denies what diallers with several seeds hold

- **State:** fixed. It was left of [W77](W77-listener-does-not-wait.md).
- **Found by:** the attack on the fix of W77.
- **How it showed:** Diallers with four seeds started first, and accepted payments. One seed came back 20 s later, and denied those for 1 to 2 s, in 5 runs of 12.
- **Cause:** It waited 3 s for its former diallers. But a node that has just started dialled only two silent addresses that often, and the others up to 6 s apart.
- **Tried:** Dialling every silent seed as often as a lost peer cured the case, and caused [N57](N57-dead-seeds-push-out-a-lost-peer.md). Bounded, it failed both of the simulator's tests of sketches in a long heal, and one of them even if only a node with no link did so. So it was undone.
- **Fix:** The listener waits for as long as such a dialler may have backed off: 3 s, and one and a half times its own downtime, up to 11.5 s in all. The wait ends when all are back.
- **Test:** `protocol: and_though_they_have_been_restarted_and_have_other_seeds` and the case `diallers_with_several_seeds_come_back_too_late`.
- **Cost:** A listener that no outbound peer vouches for is ready up to 8.5 s later if one of its diallers does not come back.
