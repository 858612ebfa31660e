# W2035: a start on a full disk forgets a loss without IDs

- **State:** fixed.
- **Found by:** a test of the core's promises.
- **How it showed:** A segment was cut short while the disk was full. The first start denied nothing. After a clean restart, 950 of 1,000 accepted payments got 404.
- **Cause:** The list of losses could not be saved, but the segment's count was changed all the same, since a rename takes no room.
- **Fix:** An empty file then stands for the list, and counts as a damaged one. The whole list replaces it once there is room.
- **Tried:** To leave the entries as they are. The writer must strike a missing segment before it begins, so `--removed` still failed.
- **Test:** The case `start_on_a_full_disk_forgets_a_loss_without_ids`, also with `--removed`.
- **Cost:** A node that restarts before it has had room doubts all its stamps, and no longer knows the IDs of earlier losses.
