# H9: links that never read took a node to 448 MB

- **State:** fixed.
- **How it showed:** 118 strangers sent empty splits, and read nothing.
- **Cause:** A queued answer was counted as 34 B and took about 120, and there was no limit for all links together.
- **Fix:** What is allocated is counted. Beyond 16 MiB for all inbound links, the one with the most is closed. A link that is
  closed with over 64 KiB queued is reset at once, so that reconnecting leaves no queues behind.
- **Test:** `strangers_that_never_read_are_held_to_a_total_and_only_they_lose_their_links`. Under the same attack the node
  took 32 MB.
  In `scenarios/deaf-splits.toml` it took 311 MB before, and 45 MB now.
- **Cost:** A peer that stops reading reaches its 1 MiB after fewer small messages.
- **Attacked:** Strangers that kept the total nearly full could have an honest inbound peer closed for one large message. Links whose sockets are full now go first: `strangers_that_fill_the_total_cannot_have_a_peer_closed_for_one_large_message`.
  Orphans, offers, heavy pulls and unread answers all at once took a node of 54 MB to 223 MB. A link now gives back its read buffer between messages, and it was 190 MB (one run each; `a_peer_that_has_begun_another_message_does_not_keep_the_buffer_of_the_last`). With a full pool's index that is about all of the runbook's 256 MB.
