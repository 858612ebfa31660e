# N2: a new node never caught up once chains were older than the `ttl`

- **State.** Fixed, if some peer has feature 4. Peers whose pools are nearly full are [N16](N16-newcomer-among-full-pools.md).
- **How it showed.** A new node whose clock was 3 s behind held under 2% after fetching 9 GB.
- **Cause.** The oldest parents had expired at its peers but not by its own clock, so all the rest were orphans. By the time that those parents had expired, what it had kept was about to expire too.
- **Fix.** A node keeps what has expired for the greatest clock error longer, hidden from clients, and serves it to peers. One that pulls an orphan which may need such a parent
  pulls from its own oldest slice on. It also keeps what its sender is about to let expire, whatever that sender's share. No child is admitted before a parent that is alive by the node's own clock.
- **Test.** `chains::a_newcomer_*`; `what_has_expired_is_kept_for_peers_only_*`; the store's `what_is_hidden_is_kept_for_peers_alone_until_it_is_dead`; `wallets-wipe.toml`.
  With a clock that is 119.9 s behind, at 1,000 tx/s on a line of 100 Mbit/s, it is ready in 16 s.
- **Cost.** Two minutes more on the disk: 1.6% with the defaults. A newcomer whose clock is behind holds what its peers have just let expire, as it would had it never been away.
- **Failed attempts.** Keeping the orphans alone. That takes the clock's error times the traffic, so at the peak it failed from 5 s on.
- **Attacked.** With real nodes, what had just expired was in no answer by ID, listing, page, digest, count or metric, before or after a restart. A new peer and one of the old release showed none of it, and it left the disk. Newcomers with clocks 20 s wrong either way caught up on diamonds and on chains of 64 KiB. With 64 parents they were slow, which was [H3](H3-orphans-hang-the-relay.md)'s limit.
