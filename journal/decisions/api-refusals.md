# Refusing rather than giving an answer that may be wrong

**Status:** current.

- **The problem.** A node that has just started, whose disk hangs, or that a web page can reach, could answer as usual. Each such answer would mislead: a 404 for what it once accepted, an OK that never comes, a submission that its owner never made.
- **The choice.** In each case the API refuses, says why, and goes on serving what it is sure of.
- **The number.** A hung sync gets `busy` after 0.9 s, where it took 2.09 s. The other rules were settled by a failure that we had seen, and not by a measurement.

## A disk whose syncs hang

The store notices a backlog of bytes, but at a low rate a hung sync would take minutes to build one. So a client waits
900 ms for its sync and is then told `busy`, and while any sync is 700 ms late, newcomers are told at once. A repeat of what is
already on the disk is still `accepted`. Both were 2 s at first; [testnet-faults.md](testnet-faults.md) says why they fell.

## Readiness without peers

A node is ready when it has a peer, has caught up and has room. There is one exception: a node with no seed and no
`--listen` can never have a peer, so it is ready whenever it has room, and warns at the start that it stands alone. The first version
had no exception, and failed the acceptance check in which a lone node fills up, empties by expiry, and must be ready again.

## Denying nothing after a start

A wiped node answered 404 for what it had once accepted, gave a part of the pool as the whole, and told a wallet that repeated a
payment to stamp it anew. Now it refuses those answers until it has first caught up. It does not go back to refusing when it
falls behind later, or whoever could keep a node from being ready could also take its reads away. The price: a node that
restarts cut off from its peers says `busy` to every old stamp until it is linked again.

## Web pages

Loopback does not keep out a page in a browser on the same machine. Asking for `application/octet-stream` would stop a plain
cross-origin post, but would break `curl --data-binary`, and does nothing against DNS rebinding. So a node without a token refuses any
`Origin`, and on loopback any `Host` that a stranger could own. Names of one label pass, since nobody can register them and containers use them.
