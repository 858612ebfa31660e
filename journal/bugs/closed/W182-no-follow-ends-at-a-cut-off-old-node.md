# W182: `--no-follow` ended with status 0 at a cut-off node of 0.1.0

- **State:** fixed.
- **Found by:** the attack on the fixes of the clients. It is older than those.
- **How it showed:** `ledger.py` booked 0 of 50 and said nothing, though its second node had all. `watch` does the same.
- **Cause:** They went by a page's `partial`, or the end of a listing, which 0.1.0 gives rightly only after a restart. `get` took its 404 in the same way.
- **Fix:** All three ask whether the node is ready: the library before a listing and after the last 404, and `ledger.py` before its last page. An earlier release that is not ready does not count. It is known by pages without `behind`.
  Behind a load balancer that question may reach another node.
  The first form failed for good at a gateway that hangs up on that question, or answers it with 502. That now counts as any other refusal: the status is asked, and if that is refused too, the node is believed.
- **Test:** The cases `ledger_ends_content_at_a_cut_off_old_node`, `listing_needs_readyz_at_a_gateway` and `ledger_copes_with_what_earlier_releases_say`; `client: neither_a_listing_nor_a_look_up_ends_on_the_word_of_an_earlier_release_that_is_cut_off` and the next.
- **Cost:** One more request for a listing, and for each "not held". A node of an earlier release that is unready for any reason gives neither, unless `--partial` is given.
- **Attacked:** The fix was attacked on real nodes. [The list of tests](../../testing.md) has the finds.
