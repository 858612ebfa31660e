# L26: a repeat that was accepted during a handover was not handed on

- **State:** fixed. It has been shown only in a story.
- **How it showed:** A payment reached a stopping node from a peer, after its comparisons. A client's repeat of it was then accepted, and the handover stayed complete, though no other node need have synced that payment. A real node refuses submissions once it is stopping, so this takes one that is already under way, as behind a slow validity rule.
- **Cause:** Only a new admission began the handover again.
- **Fix:** Every submission does.
- **Test:** `protocol: a_repeat_of_what_has_come_during_the_handover_is_waited_for`.
- **Cost:** None.
- **Attacked:** In 600 stories, with the payment and its repeat at any moment of the handover, and stamps 50 s either way. The 360 handovers that ended had all handed it on. In the rest the peer was full.
