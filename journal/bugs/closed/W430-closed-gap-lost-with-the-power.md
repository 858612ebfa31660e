# W430: a loss of power erased the record of earlier damage

- **State.** Fixed.
- **How it showed.** The store's seeded faults on a busy machine: `is lost to an outage` (seed 4, 7 runs of 96 before the log reader and 20 of 118 with it). The payment's file was intact.
  With no loss on record, `verify` took that file for the pool's own, so the test did not import it.
- **Cause.** A `.gap` was renamed to `.closed-gap`, and earlier ones were removed, without a sync. A file system that does not promise an atomic rename may then keep neither name.
  A follower that had yet to pass the gap would not have been told of it. Only the simulated disk has shown this.
- **Fix.** The new name is synced before the old one goes, as for the store's other files.
- **Test.** `a_loss_of_power_while_a_gap_is_closed_leaves_the_loss_on_record`, in the store's `damage.rs`.
