# L101: the destination's own folder vouched for a source that lay in it

- **State:** fixed. It was a hole in the fixes of [L89](L89-import-calls-living-payments-expired.md) and [L96](L96-first-release-imported-into-another-network.md). `16d6c9c3` lacks the form with a pool of 0.1.0.
- **Found by:** testing of the operator's tools.
- **How it showed:** A retired pool, or one segment of it, was moved to the successor's volume and imported from there: `Complete. … Expired: 100`, for payments that were 15 s old. The successor had a shorter `ttl`, or a clock that was ahead.
- **Cause:** Whatever lay around a source was taken to describe it: the `state` and `network` of any parent folder, and the labels beside any file.
- **Fix:** Those speak only for what is shown to be theirs. A data folder has to know the pool by its tag, and now records that of its former pool too, for a fresh start. Without a tag, the pool has to lie in its usual place.
  A pool's label and time confirm nothing if a file has another pool's checksums. That also closes a fourth form, found by reading: such a file that is imported together with the pool that it lies in.
- **Test:** The case `destination_vouches_for_a_pool_in_its_folder`, in four forms.
- **Not built:** To go by the name `pool.*`. That is just what an operator would call a pool that he has moved there.
- **Cost:** If something has expired, `--clock-is-right` or `--source-ttl` is needed more often: for a pool that an earlier release has set aside, and for one with foreign files. An import reads each file's index once more.
