# T67: a capped node sent history ahead of what it had just accepted

- **State.** Fixed. It came with the fix of [N41](N41-cap-strands-children.md), and was in no release.
- **Found by** an attack on that fix.
- **How it showed.** After a cut and one burst, what a capped node accepted took up to 21 s, and it refused nearly all for 15 s, though its load was 60% of the cap.
- **Cause.** While clients had a window, any pull of an outbound peer went before the flood, that of the cut's backlog too.
- **Fix.** No pull goes before the flood any more. Clients get [a ration](../../decisions/busy.md) instead.
- **Test.** `thin_uplinks::a_capped_node_sends_no_history_ahead_of_what_it_has_just_accepted`; `audit/cases/capped_node_sends_history_first.py`.
- **Cost.** That of N41.
