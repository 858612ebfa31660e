# N53: full nodes that each had a submission of their own cut a row

- **State.** Fixed. It came with the fix of [N42](N42-full-holder-behind-a-full-node.md), and was in no release.
- **Found by** an attack on that fix.
- **How it showed.** Eight full nodes in a row had each accepted one payment while cut off. Next to nothing crossed between the two ends.
- **Cause.** Each took every other crossing for its own pool. Among full peers it never learns that its submission has arrived, so that never ended.
- **Fix.** It took one, and then paused for 20 to 80 s. That led to [T74](T74-own-turns-cut-a-row.md), so now the node that begins a crossing [names its stop](N42-full-holder-behind-a-full-node.md).
- **Test.** `ferry_routes::full_nodes_that_each_have_a_submission_of_their_own_do_not_cut_a_row`; `audit/cases/full_nodes_with_a_stray_cut_a_row.py`.
- **Cost.** Half of the crossings into a row stop on the way.
