# L1552: a new seed with a stale clock took itself for the first of its network

- **State:** fixed as far as the node has evidence. The rest is in [L10](../open/L10-one-wrong-clock.md).
- **Found by:** a test of the operator's tools, which tried to break the argument of [L10](../open/L10-one-wrong-clock.md).
- **How it showed:** A seed with a new disk booted three hours behind, 2 s before its uplink. It accepted, and the payment reached nobody.
- **Cause:** A new node that was among its own seeds was the first as soon as the other dials had failed, in whatever way. The conformance checks demand that only where nobody listens at the others' addresses.
- **Fix:** Only a refused connection shows that. After any other failure it waits a minute for a peer.
- **Test:** The case `seed_with_a_stale_clock_accepts_while_it_reaches_no_other`, and `a_new_seed_is_the_first_of_its_network_once_the_others_hosts_have_refused_or_after_a_minute`.
- **Cost:** A new network's first seed is `busy` for a minute, or until the second starts, if the others' hosts are silent or their names unknown.
