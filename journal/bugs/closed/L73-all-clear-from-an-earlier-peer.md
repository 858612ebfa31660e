# L73: during an upgrade, the all-clear rested on a peer that had not read its pool

- **State:** fixed. It was left of [L24](L24-promise-of-unread-damage.md).
- **Found by:** testing of the operator's tools.
- **How it showed:** The only peer was of `9969ad98`, with 20 damaged records among 150 MB. The stop said that the pool may be removed, and those payments were then at no node.
- **Cause:** That release reads only its newest 64 MiB, and gives its promise by the same message.
- **Fix:** Only a peer with feature 4,096 is asked, which came with the reading of every record.
- **Test:** The case `all_clear_from_a_peer_of_the_last_release`; `one_of_the_release_that_promises_what_it_has_not_read_is_not_counted`.
- **Cost:** A stop beside such a peer takes 4 s and warns, as it does beside one of 0.1.0.
- **Attacked:** only by running its case again.
