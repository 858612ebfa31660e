# W1420: behind a proxy, a part of a listing, or none, passed for the whole pool

- **State:** fixed. The Rust client still believes such a proxy if the node is of 0.3.0.
- **Found by:** a second test of the clients and connectors.
- **How it showed:** Behind Caddy 2.6.2, `watch --no-follow` gave 17,570 to 30,120 of 60,000 payments through a restart of the node, and exited with 0. Python's follower did the same. An empty 200, as Caddy gives for a path without a route, was an empty pool.
- **Cause:** That Caddy ends an answer properly when its upstream breaks it off, and only HTTP's last chunk marked a listing's end. [W332](W332-broken-listing-passes-for-whole.md) had mended this for TypeScript alone.
- **Fix:** A listing with heartbeats ends with one that says `end`, and a header says to expect it. All three clients go by it. With a node of 0.3.0, both packages have a page show the end. No client takes an answer without a line for a node's.
- **Test:** The case `watch_takes_a_proxys_empty_answer_for_an_empty_pool`; `clients/tests/listings.py`, for all three clients.
- **Cost:** One line for each listing.
