# L1204: one failed read destroyed dead letters

- **State:** fixed.
- **Found by:** a test of the operator's tools. A review had found it too.
- **How it showed:** A sector failed for 3 s as payments expired. The ten in it were counted as lost at the first failure, and deleted.
- **Cause:** `Reader::read` leaves out what is unreadable, and that was taken for gone.
- **Fix:** `Reader::read_each` says held, gone or unreadable. What is unreadable is read again, and the pool keeps it. If the store puts its file in quarantine, it is sought there for a lifetime, while later letters go on.
- **Test:** The case `failed_read_destroys_a_dead_letter`, and `no_failed_call_with_any_ending_after_it_loses_an_accepted_payment`.
- **Cost:** The pool deletes nothing meanwhile. Once it is four fifths full, the wait ends after 7 s.
