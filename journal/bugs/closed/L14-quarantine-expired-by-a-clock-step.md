# L14: putting a clock right removed a file in quarantine unread

- **State.** Fixed.
- **How it showed.** The store's seeded faults, with a slowed disk: `is lost to an outage` (seed 5016300, one run in about 17,000).
- **Cause.** A file in quarantine is given up once all that it can hold has expired. That time was worked out from the clock and from the pool's newest stamp.
  If the clock was over a lifetime behind and the pool had nothing recent, the time came as soon as the clock was put right, and the file went with its only copies.
- **Fix.** Two lifetimes must also have passed by the monotonic clock.
- **Test.** `putting_right_a_clock_that_was_behind_does_not_expire_a_file_in_quarantine`, in the store's `quarantine.rs`.
- **Cost.** After a step forward of the clock, such a file keeps its room for longer. Three tests now wait 20 s.
- **Attacked:** with the seeded faults on a slowed disk, and by reading what clears a slice of doubt. The fix held.
