# T1110: one starved node holds up a common start

- **Kind:** `not_ready` without need
- **Summary:** If all nodes start together and one of them stays seconds behind its links, no node within five links gives a 404 or a digest for the stamps before its start. Payments are relayed. Starting a few listeners first avoids it.
- **State:** open. It is akin to [T960](T960-common-start-never-ends.md), and the figures below are with that one's failed fix.
- **How it showed.** Among 60 simulated listeners, one that read its links 3, 6 or 9 s late left none whole after 80 s. With 1.5 s all were whole after 30 s. A node that restarted every 0.6, 4 or 9 s held nobody up, which was my first guess.
- **Cause.** The starved node never covers its peers, so it always says the greatest doubt, and each link passes on one less. With nobody to vouch, every node waits for that to fall.
- **Not chosen.** Ignoring hearsay after a time would deny what a holder has that links only to the starved node. A doubt would have to say whether a peer has *shown* more or is merely not covered, which is a change of the wire.
- **Way round.** Two listeners that were whole beforehand vouch for the rest. With those, all other 59 were whole in 10 s. `fleet run --grown` starts a network so.
- **Test.** `protocol: a_common_start_ends_though_one_node_is_starved` is expected to fail, and `a_network_that_grows_is_not_held_up_by_a_starved_node` passes.
