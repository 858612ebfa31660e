# W1263: `revoke` exited with 0 while the leaked key went on paying

- **State:** fixed.
- **Found by:** trying the release as a new user would.
- **How it showed:** The register lacked a renewal that the node had seen used. Its status took 2.5 s, and `revoke --sponsor` reported success.
- **Cause:** It asked once, for 2 s, and took every failure for "no grants".
- **Fix:** It asks each node again within `--patience`, names those that give no status, and then exits with 3. A node that refuses the connection is not running, and so remembers no grant: that is only a warning if another has answered.
- **Test:** The cases `revoke_exits_0_though_a_slow_node_knows_a_further_grant` and `commands_tell_what_became_of_a_payment`.
- **Not built:** To fail only if no node answers. The silent one may be the only one that has run long enough to have seen the grant.
- **Cost:** Beside a silent node the command takes its patience, though the revocation is in force at once.
