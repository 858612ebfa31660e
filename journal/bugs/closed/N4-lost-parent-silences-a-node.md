# N4: one lost parent kept a node's other payments from everyone

- **State.** Fixed.
- **How it showed.** With one damaged record that had 80 children or more, a node's unrelated payments reached nobody for ten minutes and more. A stranger could stage it.
- **Cause.** A peer over its share of orphans was asked for nothing newer than the parent that they lacked.
- **Fix.** That limit ends once pulls have brought no possible parent, faster than the flood, for 3 s. The peer's own submissions are always taken. What is dropped leaves its ID, so it is not fetched again. Beyond 65,536 IDs, only their number in each slice is kept, and the repair passes over the slices that this accounts for.
- **Test.** `chains::the_descendants_of_a_lost_parent_hold_up_nothing_else`, `history_is_pulled_past_more_descendants_*` (160,000, each fetched once), `orphan_attacks::children_of_a_parent_that_has_just_expired_*`.
- **Cost.** A node that starts beside a lost parent is not caught up with that peer. The descendants are fetched again every three minutes, when the orphans have grown old.
- **Failed attempts.** Stopping the repair at the first ID that was forgotten: 23 of 40 unrelated payments came.
- **Attacked.** A stranger that filled the room and the IDs with 60,000 forgeries, over 1 to 600 slices, hid nothing for good. See [N1](N1-heal-starved-by-chains.md) for the delay. Three that sent 270,000 added 54 MB to a real node.
