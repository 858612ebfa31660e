# N38: whole walks gained next to nothing

- **State.** Fixed.
- **Found by** testing of delivery.
- **How it showed.** Each side of a cut accepted 34,000 payments under one stamp, with 64 parents each. After 45 s they held 55,000 of 68,000, and had received 2.4 GB.
- **Cause.** Only so many orphans are released in a tick. A body that came again while its release was put off was passed over, so all that followed it in the walk became orphans too, and were dropped.
- **Fix.** Such a body is admitted if its parents are there (`intake.rs`).
- **Test.** `intake::tests::an_orphan_whose_release_has_been_put_off_is_admitted_when_it_comes_again`; `audit/cases/walk_outruns_the_release_of_orphans.py`.
- **Cost.** A second copy of an orphan has its parents looked up, as the first had.
