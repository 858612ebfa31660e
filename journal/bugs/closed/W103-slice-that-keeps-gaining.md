# W103: a slice that kept gaining never counted as shown

- **State:** fixed.
- **Found by:** the testing of answers.
- **How it showed:** With no fault, a node denied most of 300 payments with one stamp for 37 s.
- **Cause:** A slice with anything in flight was not noted, and struck out every wider range around it.
- **Fix:** Its count is entered all the same, and has 1.5 s longer to be met. Such a slice is covered once the very fingerprint that the peer gave has come. It is part of [one rule](../../decisions/one-record-for-each-peer.md).
- **Test:** The case `slice_that_keeps_gaining_is_denied`, and `protocol: a_slice_that_keeps_gaining_counts_as_shown` and `a_slice_that_never_stops_gaining_is_covered_all_the_same`.
- **Cost:** None measured.
