# H26: one full pool and one restart kept a small network in doubt

- **State:** fixed, where the full node cuts nobody off. The fixes of W1 brought it: `4d7d72a` passes the case.
- **How it showed:** In the audit's `full`, a node that had had no fault was not ready for 10 s, until a full peer had room again.
  In the case, one of two listeners is full and the other restarts. That one was not ready for about 30 s, and both it and a third node with no fault said `not_ready`
  in place of 404 for all the 60 s that were watched. The two held everything. At `a4ae6b4` only the restarted one was affected.
- **Cause:** A full node says that it doubts until it has room. A node that dials only that one then cannot end a catch-up, and is unfed even without a restart, which it passes on.
  That is right if the full node has a peer whose payments cannot get past it. Nothing told the two cases apart.
- **Fix:** A full node names its other peers, by [the message Sources](../../../docs/protocol.md#catching-up). A node that hears from all of them itself *bypasses* it, and takes their word in place of its doubt (`readiness/bypass.rs`).
- **Test:** `protocol: bypass.rs`, whose first story fails without the fix, while the others show where a 404 would still be wrong. The case `one_full_peer_unsettles_the_rest` passes, with 5 s of doubt at the third node.
- **Cost:** A new message, and a full node's peers learn a little about each other. The 503 stays while the full node has a peer that is not shared, has more than 33, or is owed something by one that has left,
  and for 30 s after a peer of either has left. With two full nodes, one that is bypassed can leave a node unfed that has a sound outbound peer too: that was so in 6 of 2,400 random networks of three to six nodes.
  A full peer that cuts nobody off no longer hides, by chance, what a node would deny if that peer had room. That is what lies behind a second full node which only dials in.
- **Failed attempts:** Those random networks, run with and without the message, and the stories found four ways to a wrong 404 in earlier forms. A peer that restarts was dropped from the names at once. A full node that had just started
  named too few. Only the named peers' word was taken, and not that of the node's others. And a bypassed peer's doubt kept that of a restarting one from being remembered.
- **Attacked:** with about 5,200 more random networks, and 2,100 with one full node that restarts or has room for moments, each with and without the message.
  - A source that went by the node's own word could still outvote a second full node that dials in, so that both denied what lay behind that. The worst now decides
    (`nor_does_a_source_that_goes_by_the_nodes_own_word_outvote_a_full_node_that_dials_in`). That costs more 503s: any peer that doubts or leaves now counts while all outbound peers are bypassed or sources. The case's third node is in doubt for 5 s in place of 1.
  - Before that, 7 of the 5,200 had a denial only with the message. All have two full nodes, and deny without it too once one has room. Five of them still do, which was [W35](W35-denied-behind-a-full-peer.md).
  - In one of the 2,100, a listener that had restarted twice denied until 11 s after its acceptance what only a dialler held that had been unlinked for over 8 s of those. That is within the time of a heal.
  - By reading, a forged Sources brings about no denial that a doubt of 0 would not. The fuzzers now send it, with names that match.
- **Again:** It returned with [the new readiness](../../decisions/one-cover.md), since the full node told its debt of the restarted one as a caveat. It no longer does once the debtor is linked again. Only the case shows that.
