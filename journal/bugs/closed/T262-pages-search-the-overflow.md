# T262: each page searched the order of a million returned parents from its start

- **State:** fixed. It was a flaw in the fix of [T202](T202-over-a-million-returned-parents-stall-streams.md), before which such pages never came.
- **Found by:** the attack on the fixes of the store.
- **How it showed:** A node had fetched a lost chain of 1.15 million again. A follower that read pages did not get through it in 120 s.
- **Cause:** A cursor names the last member that it has had. A stream remembered where that lay in the file, but each page is a new stream.
- **Fix:** Memory keeps the range of positions in each block of 64 rows, so only blocks that may have it are read. A page is also no longer cut short after one block.
- **Test:** The case `paging_an_overflowed_group_is_quadratic`. T202's test resumes at each step, but its group is too small to show the time.
- **Cost:** A quarter of a byte for each row. Ancestors that lie in no order still leave many blocks to read.
