# W2032: a peer that is behind at a clean stop vouches

- **State:** fixed.
- **Found by:** a test of the core's promises.
- **How it showed:** A peer had been paused for 6 s when the node stopped. After damage to the newest segment it vouched alone, and a payment was denied.
- **Cause:** What a peer had not confirmed was noted when its link ended, but not when the node's run did.
- **Fix:** A stop notes it for every link.
- **Test:** The case `paused_peer_vouches_after_a_clean_stop`.
- **Cost:** If a pool vanishes after a stop whose handover has not confirmed any peer, all that were linked must vouch, or the operator must remove the mark.
