# H10: digests took memory without bound, and starved other reads

- **State:** fixed.
- **How it showed:** 300 digests of one crowded slice took a node from 55 MB to 2.3 GB. Beside 1,500 digests, repeats were
  told `busy`.
- **Cause:** each digest kept a slice's IDs between its steps, and those steps shared a queue with look-ups.
- **Fix:** a step ends with a slice, and keeps only the hash's state. Steps have a queue and a permit of their own, so one
  slice is in memory at a time, and a short digest does not wait for the whole of a long one. The same 300 now add 14 MB.
- **Test:** `many_digests_of_crowded_slices_are_right_and_take_little_memory`.
- **Cost:** digests share one thread where they had four: those 300, of 200,000 transactions each, take 8.5 s together.
- **Attacked:** 300 each of pages and listings after another node's cursor, from a time, and streams, on a slice of 200,000.
  Memory rose by 8 MB at most. A short digest waited 7 s behind 300 of that slice, since one slice is one step; submissions did
  not wait.
  Long digests now queue among themselves first, so one of up to 8,192 transactions waits for one step: 0.02 s where it was 7.7 s.
  Its test is `a_short_digest_does_not_queue_behind_long_ones`.
