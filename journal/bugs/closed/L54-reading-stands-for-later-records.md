# L54: a peer promised records that had come since its last reading

- **State:** fixed. [L24's longer reading](L24-promise-of-unread-damage.md) had made it ten times as likely.
- **Found by:** Testing of the fixes to the operator's tools.
- **How it showed:** Two nodes beside a peer with 900 MB were stopped a second apart. The second had just accepted a payment, whose copy at the peer had a flipped bit. It gave its all-clear.
- **Cause:** What a reading had found stood for nine times as long as it took, up to 5 s, also for records that came after it.
- **Fix:** What has come since is always read. The newest 64 MiB and the older segments each have a finding of their own, so the first stands no longer than it used to.
- **Test:** The case `all_clear_on_a_reading_from_before_the_payment`; `nor_does_any_stand_for_a_record_that_has_come_since`; the store's `so_does_reading_only_what_has_come_since`.
- **Cost:** While anyone keeps asking, each new record is read once more.
