# N20: a node on a thin uplink closed a link that was alive

- **State:** fixed.
- **How it showed:** `a_message_that_takes_a_minute_to_arrive_does_not_end_its_link` failed after a change that only moved its timing. One of 32 links on 160 kbit/s was closed as silent.
- **Cause:** The peer was getting one short message every 2 s. None needed an answer, and none was slow enough to arrive for a KeepAlive. So it said nothing for 10 s.
- **Fix:** A node that is sent such a message answers with a KeepAlive, if it has sent nothing on that link for 4 s.
- **Test:** That story, unchanged, and `a_peer_that_sends_only_what_needs_no_answer_still_hears_that_its_link_lives`.
- **Cost:** At most one message of 2 bytes in 4 s on a link.
- **Attacked:** Two ends cannot keep each other answering, since each has just spoken. Links to real nodes of 0.1.0 held under load.
