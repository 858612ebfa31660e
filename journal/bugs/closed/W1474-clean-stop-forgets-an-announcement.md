# W1474: a clean stop forgot what a peer had just announced

- **State:** fixed. 0.3.0 has it too. What a crash can still forget is [W1830](../open/W1830-last-seconds-before-a-crash.md).
- **Found by:** a test of the fixes to the pledge and the gaps.
- **How it showed:** A peer announced 500 payments. The node had fetched 64 when it was stopped or killed, and the peer died meanwhile. After its start it called the other 436 absent.
- **Cause:** The flood handed an open announcement on only after 1.5 s or when its link ended, and nothing of a linked peer was saved before its first look, after 3 s. A stop dropped its links without telling the protocol.
- **Fix:** A run ends by `Relay::end_run`, which saves each open announcement, sample and count, however new. For a crash, a burst that does not fit in the window is saved at once, and any other announcement after 1.5 s.
  A stranger's is saved with its first delivery.
- **Test:** The case `clean_stop_forgets_what_a_peer_has_announced`, also with `--relay` and `--kill`, and `protocol: nor_if_the_node_ends_a_moment_after_the_announcement`.
- **Cost:** A node now starts with gaps after each stop under load. [Two other changes](../../decisions/gaps-at-a-start.md) more than make up for the digests that this would have its peers refuse.
