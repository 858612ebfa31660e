# H1459: wallets stayed with a sponsor whose clocks had stopped

- **State:** fixed.
- **Found by:** a test of networks with an owner.
- **How it showed:** After a freeze of over `max-clock-error`, the sponsor was ready and endorsed by the old time. Every `pay` failed on `clock`, and the standby was never asked.
- **Cause:** A node that contradicted its time was only logged.
- **Fix:** While some node would refuse a stamp of its time and none would take it, the sponsor answers `unavailable`. A node whose own clock is in dispute, or that does not answer, has no say.
- **Test:** The case `wallet_sticks_to_a_sponsor_whose_clock_has_stopped`.
