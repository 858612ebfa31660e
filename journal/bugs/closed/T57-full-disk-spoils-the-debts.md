# T57: a restart after a full disk leaves a node refusing digests until expiry

- **State:** fixed. It was an ordinary way into [T33](T33-unproven-for-a-lifetime.md).
- **Found by:** testing of the core.
- **How it showed:** A node with four peers had a full disk for 20 s, and was restarted once there was room. It caught up, and still refused digests and 404s a minute later.
- **Cause:** Its debts outgrew the 64 KiB that are set aside for them, so only the first were saved. The next start took that for damage, and no peer can settle a debt that has lost its debtor.
- **Fix:** Debts that do not fit are abridged: each keeps its debtor, and leaves all its stamps unproven until that peer has been covered.
- **Test:** `node: debts_that_do_not_fit_on_a_full_disk_keep_their_debtors`, and the case `restart_on_a_full_disk_spoils_the_debts`.
- **Cost:** None. If such a debtor never comes back, that is still T33.
