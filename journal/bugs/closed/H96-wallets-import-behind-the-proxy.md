# H96: any wallet could import behind the documented proxy

- **State.** Fixed.
- **Found by.** Testing of what the documents admit.
- **How it showed.** With the wallets' token, `/v1/imports` took a stamp an hour old, a child of a parent that never existed, and payments in the peers' reserve.
- **Cause.** A node without an admin token took any loopback request with no proxy's header for the operator's. The guide's nginx block added none, and denied only `/v1/admin/`.
- **Fix.** A node that has any token gives the operator's routes to the admin token alone. For nodes with none, the block adds `X-Forwarded-For` and denies imports. The image's API, which was on all interfaces with no token, is on loopback.
- **Test.** The cases `wallets_can_import_behind_the_documented_proxy` and `every_route_for_every_caller`, which runs the guide's block in nginx. `check_exposure` in `deploy/tests/manifests.py`.
- **Cost.** An operator or a bridge that used the API's token on the node's own machine needs an admin token. A container that publishes its API must set `TIDEWIRE_API`.
- **Missed at first.** Two tests of strangers list the bans by the API's token, only to stall the API's thread. They hung, and now have an admin token.
