# W164: a short run without `listen` wiped out a listener's downtime

- **State:** fixed.
- **Found by:** testing of the operator's tools.
- **How it showed:** A listener was down for five minutes, ran for 2 s without `listen`, and was started properly. It then denied for up to 10 s what a dialler held. A short run of an earlier release could do the same.
- **Cause:** Every run saves the time, from which the downtime was reckoned, but only one that listens saves its diallers.
- **Fix:** That of [W159](W159-kill-between-two-saves.md): the list has a date of its own.
- **Test:** The case `run_without_listen_wipes_out_the_downtime`, and `node: and_is_no_later_than_the_time_at_which_its_list_of_diallers_was_true`.
- **Cost:** None.
- **Attacked:** on real nodes; [the list of tests](../../testing.md) has the finds.
