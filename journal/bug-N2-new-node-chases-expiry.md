# N2: a new node never caught up once chains were older than the `ttl`

- **State.** Partly fixed: at the peak, up to a clock that is 4 s behind.
- **How it showed.** A new node whose clock was 3 s behind held under 2% after fetching 9 GB.
- **Cause.** The oldest parents had expired at its peers but not by its own clock, so all the rest were orphans. By the time that those parents had expired, what it had kept was about to expire too.
- **Fix.** It keeps what its sender is about to let expire, whatever that sender's share, and meanwhile pulls right up to the edge.
- **Test.** `chains::a_newcomer_catches_up_*`.
- **Cost.** Such a peer may fill half of the orphans' room without having earned it.
