# L13: the only copy that a restart would find was dropped as a duplicate

- **State.** Fixed.
- **How it showed.** By reading, while tracing why the store's seeded faults failed now and then with `is denied` (seed 3, about one run in 150 with a slowed disk).
- **Cause.** A file that is damaged during its repair can leave a transaction stored twice. The later copy was dropped if the earlier could be read, also through a file that was open but had been removed.
  A crash within the next 5 s then lost the transaction, though the later copy's file was never harmed.
- **Fix.** The earlier copy counts only in the file that has its segment's name, as for an OK.
- **Test.** `a_second_copy_is_not_dropped_for_a_first_whose_file_has_been_removed`, in the store's `vanishing.rs`.
- **Cost.** One `open` for each duplicate that is dropped.

The seeded faults' own failure was a mistake in the test. There the later copy was rightly dropped, and the earlier one's file was removed afterwards, while the test
still took the transaction to be in the later file. It now follows a transaction to an earlier file, but only if that file holds its bytes at the moment of the injury.
- **Attacked:** by reading each place that drops a copy or a file, and with the seeded faults on a slowed disk. The fix held. That found [L15](L15-removed-while-being-copied-back.md) and [W29](W29-repaired-records-are-denied.md).
