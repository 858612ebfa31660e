# W144: a file that was put back after `adopt` was not checked

- **State:** fixed.
- **Found by:** testing of the operator's tools.
- **How it showed:** It held a payment that the new `ttl` makes invalid. The node served that, its peer hung up on it, and valid payments did not arrive.
- **Cause:** What was salvaged was taken to be valid.
- **Fix:** It is checked by the present settings and rule. What fails stays in its file, since the settings may be a mistake. A start salvages a file whose number the pool cannot have used too, and no longer takes it for its newest segment.
- **Test:** The cases `put_back_after_adopt_is_not_checked` and `later_segment_escapes_adopted_settings`; `a_file_from_a_later_history_is_held_to_the_rule_whatever_its_number` and `a_file_that_is_put_back_after_an_adoption_yields_only_what_is_valid_now`.
- **Cost:** Until such a payment expires, the node denies nothing of its slice, gives no all-clear, and holds its descendants back as those of a lost parent.
