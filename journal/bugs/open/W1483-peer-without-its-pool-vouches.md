# W1483: a peer that has given up its pool vouches for another's

- **Kind:** Wrong answers
- **Summary:** A node whose old pool lies aside denies what that holds, once a peer that has lost its own has had `pool-has-vanished` removed. So it does if the pools were replaced before the upgrade from 0.3.0.
- **State:** open, and no fix has been tried. 0.3.0 has it too. These are two forms of W1503 that its fix misses.
- **Found by:** a test of the fixes to losses and to the rules of time.
- **Cause:** By reading. Such a peer keeps the names by which it is known as a replica. And a start without the file `replicas` takes the new pool's tag for the old one's.
- **To try:** Take a new folder name on giving up a pool, and count a pool as replaced if the first start finds another tag.
- **Test:** The case `peer_that_gave_up_its_pool_vouches_for_anothers`.
