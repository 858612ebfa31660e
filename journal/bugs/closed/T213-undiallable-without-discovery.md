# T213: an undiallable listener said nothing if its peers lacked discovery

- **State.** Fixed, as far as a node can tell by itself.
- **Found by.** Testing of the operator's tools.
- **How it showed.** `reachable` was null after 60 s, with no log.
- **Cause.** A node with `--no-discovery` dials nobody back, and with no peer that does there was no verdict.
- **Fix.** Such a listener dials its advertised address itself. Three dials that fail, or meet another key, give the verdict. One that succeeds proves nothing, so `reachable` stays null.
- **Test.** `among_those_a_listener_finds_a_wrong_address_by_itself`, and the case `undiallable_listener_in_a_fixed_topology_says_nothing`.
- **Not built.** To have those peers dial back after all. Only that would show a firewall, but the setting promises that they dial nothing but seeds and pins.
- **Cost.** One handshake with itself every 70 s, while it has no inbound link. Behind a NAT that does not loop back, it warns until somebody dials in.
