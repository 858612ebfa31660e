# T1487: a loss of power and damage stop digests, though a replica has vouched

- **Kind:** `not_ready` without need
- **Summary:** After a loss of power and damage, a node and its peers can refuse all digests and 404s until expiry or `forget missing`, though all is back.
- **State:** open, and no fix has been tried. 0.3.0 has it too.
- **Found by:** a test of the fixes to losses and to the rules of time.
- **Cause:** By reading. The pledge may lack the last OKs then, and nothing can prove that range.
- **To try:** Sync the pledge as complete once it has been idle.
- **Test:** The case `power_loss_and_damage_stop_digests_though_a_replica_has_vouched`.
