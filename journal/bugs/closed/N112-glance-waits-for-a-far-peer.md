# N112: the packages' followers stayed with a cut-off node

- **State.** Fixed.
- **Found by.** Testing of the clients.
- **How it showed.** They got nothing for a whole cut of 90 s, since the sound node had one peer 0.8 s away.
- **Cause.** They glanced at the other node by an empty page, with 1.5 s to answer. A node checks each empty page with its peers.
- **Fix.** They glance by an empty listing with `partial=true`, which asks no peer. Behind a proxy that refuses listings they still use a page.
- **Test.** The case `packages_followers_stay_with_a_cut_off_node_beside_a_far_one`.
- **Cost.** None.
