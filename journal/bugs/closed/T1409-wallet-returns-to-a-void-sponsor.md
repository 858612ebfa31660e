# T1409: a busy wallet kept going back to a revoked sponsor

- **State:** fixed.
- **Found by:** a second test of the clients and connectors.
- **How it showed:** At 100 payments a second, beside a revoked sponsor that had lost its node, there were as many void endorsements as sound ones, and payments took up to 25 s.
- **Cause:** A call that was told `void` passed over the sponsor that was preferred by then, which was often the standby.
- **Fix:** An endorsement comes with its sponsor's number, in all three wallets.
- **Test:** The case `busy_wallet_keeps_going_back_to_a_void_sponsor`; `calls_under_way_do_not_bring_a_void_sponsor_back`.
