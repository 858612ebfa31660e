# N4: one lost parent kept a node's other payments from everyone

- **State.** Fixed, up to about 80,000 descendants.
- **How it showed.** With one damaged record that had 80 children or more, a node's unrelated payments reached nobody for ten minutes and more. A stranger could stage it.
- **Cause.** A peer over its share of orphans was asked for nothing newer than the parent that they lacked.
- **Fix.** That limit ends once pulls have brought no possible parent, faster than the flood, for 3 s. The peer's own submissions are always taken. What is dropped leaves its ID, so it is not fetched again.
- **Test.** `chains::the_descendants_of_a_lost_parent_hold_up_nothing_else`, `orphan_attacks::children_of_a_parent_that_has_just_expired_*`.
- **Cost.** A node that starts beside a lost parent is not caught up with that peer.
