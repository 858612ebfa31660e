# L33: a promise stood though its giver had found damage

- **State:** fixed.
- **How it showed:** In a story. A node was stopping. One peer promised to keep its pool, and then lost a payment to damage. The other, which lacked that payment, said that it was stopping too. The node gave its all-clear, and held the only copy.
- **Cause:** A peer that found damage gave no new promise, but could not take back one that it had given.
- **Fix:** It *retracts* them at once. The node then compares with it and asks it again, as if it had never promised.
- **Test:** `a_promise_does_not_count_once_its_giver_has_found_damage` fails without it.
- **Cost:** One more step of a handover, behind feature 512. Such a stop now warns, since the peer promises nothing for 5 s. A liar gains nothing, since it could have withheld its promise.
- **What is left:** Damage that is found once the node has gone, or their link has, is [L24](L24-promise-of-unread-damage.md).
- **Attacked:** On real nodes, a flipped bit and a file that was cut short each made the stop warn. A peer whose disk was slow, full or unreadable did not retract in time: [L34](L34-promise-outlasts-known-damage.md). The story fails without the fix.
