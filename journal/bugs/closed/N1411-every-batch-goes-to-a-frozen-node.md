# N1411: behind a balancer of two nodes, the packages sent every try to the frozen one

- **State:** fixed.
- **Found by:** a second test of the clients and connectors.
- **How it showed:** nginx took two nodes in turn. A payment ended as `Unconfirmed` after 63 s, where `submit` took 6 s.
- **Cause:** After a silence, a package first asks for the status. That used up the sound node's turn, every time.
- **Fix:** If a batch has no answer twice in a row at an address whose status has one, the package stops asking there first. It begins again if that does not help.
- **Test:** The case `packages_send_every_try_to_a_balancers_frozen_node`.
