# W149: another container passed for the holder if its volume got the holder's device

- **State:** fixed.
- **Found by:** the attack on [where a node runs](../../decisions/where-a-node-runs.md), which caused it.
- **How it showed:** Two containers ran on one machine one after the other. The node settled the first's debt with the second, and denied 568 of 600 payments.
- **Cause:** The same boot, path and device were taken for the same node, whatever its name and folder.
- **Fix:** The name has to be the same too.
- **Test:** `protocol: nor_one_whose_volume_has_got_the_number_of_the_debtors`. It was found on loop devices, which need root.
- **Cost:** A dialler that is wiped and also gets a new container is not known again, as before.
