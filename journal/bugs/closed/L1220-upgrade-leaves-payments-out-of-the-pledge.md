# L1220: an upgrade from 0.2.1 left imported and newest payments out of the pledge

- **State:** fixed.
- **Found by:** a test of the operator's tools.
- **How it showed:** A node of 0.2.1 imported payments while its peer was down, or was killed just after an OK, and was upgraded. They expired with no log, counter or letter.
- **Cause:** The first pledge trusted that release's list of unconfirmed submissions, which has no imports and lags by a second.
- **Fix:** It also takes all that was admitted since peers last told the node the time, and after a crash the log's last 3 s. To take the whole pool would bring [W572](W572-upgrade-makes-dead-letters.md) back.
- **Test:** The case `upgrade_leaves_imported_payments_out_of_the_pledge`, also with `--killed`. It needs a build of 0.2.1.
- **Cost:** If no peer confirms them before they expire, those seconds' relayed payments become letters. An import that a linked peer had yet to pull when 0.2.1 stopped leaves no sign, and that stop warns of it.
