# N1422: behind a balancer of two nodes, a package's follower never reached the end

- **State:** fixed.
- **Found by:** a second test of the clients and connectors.
- **How it showed:** nginx took two nodes in turn, of which one was cut off, and payments kept coming. With `follow=False`, Python gave up, and TypeScript neither ended nor failed.
- **Cause:** As [N1411](N1411-every-batch-goes-to-a-frozen-node.md): pages and listings alternate, so every listing went to the node that was cut off.
- **Fix:** After a listing has got 503, the next request is a listing again half of the time, which no balancer's turns can keep in step with. After an empty one from a node that is behind, there are only pages for 5 s.
- **Test:** The case `followers_send_every_listing_to_a_balancers_cut_off_node`.
