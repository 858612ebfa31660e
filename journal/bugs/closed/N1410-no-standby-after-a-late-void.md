# N1410: after a late void, a wallet never asked its standby

- **State:** fixed.
- **Found by:** a second test of the clients and connectors.
- **How it showed:** The node was away for 35 s, and the sponsor was revoked meanwhile. `pay` ended as `Voided`, beside a sound standby.
- **Cause:** The wallet's patience ran from the start of the call, and so counted the wait for a node.
- **Fix:** It runs from the first failure, and a wallet signs at least as often as it has sponsors.
- **Test:** The case `wallet_never_asks_its_standby_after_a_late_void`; `no_patience_still_asks_the_standby`, for all three wallets.
