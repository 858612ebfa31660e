# W172: a listener that was upgraded during a cut waited only 3 s for its diallers

- **State:** fixed.
- **Found by:** testing of the operator's tools.
- **How it showed:** A listener of an earlier release was cut off for five minutes, and then upgraded. It denied for up to 5 s what a dialler held.
- **Cause:** Without a list of its diallers it took them for linked until it went down.
- **Fix:** If the folder has run and has no such list, or a stale one, they may have been gone for any time.
- **Test:** The cases `upgrade_during_a_cut_denies`, `moved_folder_forgets_its_downtime` and `clean_run_of_an_earlier_release_wipes_out_the_downtime`, and `node: after_a_run_that_kept_no_diallers_they_may_have_been_gone_for_any_time`.
- **Cost:** Such a listener is not ready for 18 s after its first start, unless an outbound peer vouches for it.
- **Attacked:** on real nodes; [the list of tests](../../testing.md) has the finds.
