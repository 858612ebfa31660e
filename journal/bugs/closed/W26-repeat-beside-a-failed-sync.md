# W26: a repeat got `busy` for the sync of another member of its batch

- **State:** fixed.
- **How it showed:** In the first batch to meet a slow or full disk, members that had long been synced were refused too.
- **Cause:** The outcome of the batch's sync was applied to all of it.
- **Fix:** It applies only to those that needed it. A repeat is read back, as ever.
- **Test:** `so_are_those_of_the_batch_that_first_meets_the_trouble`.
- **Cost:** None.
- **Attacked:** only by reading, which found no hole.
