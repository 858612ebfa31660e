# T67: a capped node sent history ahead of what it had just accepted

- **State.** Fixed. It came with the fix of [N41](bug-N41-cap-strands-children.md), and was in no release.
- **Found by** an attack on that fix.
- **How it showed.** After a cut and one burst, what a capped node accepted took up to 21 s, and it refused nearly all for 15 s, though its load was 60% of the cap.
- **Cause.** While clients had a window, any pull of an outbound peer went before the flood, that of the cut's backlog too.
- **Fix.** None does while one of them pulls what is older than 5 to 10 s before the window (`uploads.rs`). To let only the recent pulls go first was worse: 36 s in the story.
- **Test.** `thin_uplinks::a_capped_node_sends_no_history_ahead_of_what_it_has_just_accepted`; `audit/cases/capped_node_sends_history_first.py`.
- **Cost.** If clients fill the cap with children of an older backlog, that still gets only what the flood leaves. An outbound peer can also undo the fix of N41 by pulling history.
