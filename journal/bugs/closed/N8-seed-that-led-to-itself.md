# N8: a seed that once led to the node itself was never dialled again

- **State:** fixed.
- **How it showed:** Two listeners had one load balancer for a seed. Each reached itself first, and they never met.
- **Cause:** The node's own address was set aside for good. So was a pin that led to it, a lost peer after a day, and an address that had been reached after 64 failed dials.
- **Fix:** Such a seed is dialled again within seconds while the node has no outbound link, and after a minute while it lacks some. Other second addresses, and such a pin, come back after five minutes. While links are lacking, no lost peer or reached address is forgotten for its silence.
- **Test:** `protocol: links.rs` (the first four); `a_node_that_lacks_links_does_not_give_up_on_a_peer_after_a_day`. They replace `a_node_dials_itself_only_once`, which still holds of a node that has all its links.
- **Cost:** A node whose only seed is itself makes a handshake with itself about every 5 s.
- **Attacked:** Two to four listeners behind a balancer that chooses at random met within 32 s in 119 of 120 stories. The other had `--no-discovery`, with which one address gives one link, and its four nodes stayed two pairs. Discovery joins such pairs: it took 6 s. Without it, that was [N17](N17-pairs-behind-a-balancer.md).
