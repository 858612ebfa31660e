# W141: a listener went by a list of diallers from before an earlier release, or a backup

- **State:** fixed.
- **Found by:** the testing of the operator's tools.
- **How it showed:** After going back a release and five minutes of downtime, a listener denied what eight newer diallers held for up to 12 s.
- **Cause:** Earlier releases leave `diallers.txt` as it is, and so does a backup. The listener stopped waiting once those on it were back.
- **Fix:** Every release saves `addresses.txt`, and this one then touches the list. One that is older than that, or has been put in its place since it was written, does not count.
  Trusting no list after 30 s of downtime was tried first, and kept every such listener unready for 11.5 s. A backup that is copied without its times is not noticed, and its newer diallers are nodes that the listener has never heard from.
- **Test:** The case `going_back_leaves_stale_diallers`, and `node: a_list_is_stale_after_another_release_has_run_or_once_it_has_been_put_back`.
- **Cost:** Such a listener waits the whole time, unless an outbound peer vouches for it.
