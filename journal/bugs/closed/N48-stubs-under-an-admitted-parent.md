# N48: stubs waited three minutes for a parent that had come

- **State.** Fixed.
- **Found by** testing of delivery.
- **How it showed.** Beside 116 strangers that had overdrawn the orphans' room, 204 of 6,270 payments came 174 s after the link to their holder was up.
- **Cause.** Filing one child anew under its second parent made stubs of its siblings, under the first. Those of that parent had just been freed, and stubs count as held.
- **Fix.** They are freed again once the children have been gone through (`intake.rs`).
- **Test.** `intake::tests::no_stub_is_left_waiting_for_a_parent_that_has_come`; `audit/cases/refiled_orphan_strands_its_siblings.py`.
- **Cost.** None to speak of.
