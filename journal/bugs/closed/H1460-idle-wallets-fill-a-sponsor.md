# H1460: idle wallets kept a payer from its sponsor

- **State:** fixed.
- **Found by:** a trial of a network with an owner, as a new user.
- **How it showed:** With 2,060 connections kept alive, `pay` failed after 30 s, `/healthz` did not answer, and the log said nothing.
- **Cause:** The sponsor waited for one of its 2,048 places, and closed no idle connection before 60 s.
- **Fix:** A newcomer takes the place of the connection that has gone longest without a request, also when the process is out of files. The log warns.
- **Test:** The case `idle_wallets_keep_a_payer_from_its_sponsor`.
