# L11: two documented procedures removed the only copy

- **State:** fixed.
- **How it showed:** `installing.md` let a volume go if the log had no warning, which is so after `kill -9`. The runbook saved a pool with `curl --silent`, which exits with 0 on a 401, and then removed it.
- **Cause:** Both took the absence of an error for proof.
- **Fix:** A pool is removed only if the run that has just been stopped says that it `may be removed`. Without that line it is moved aside. The runbook uses `tidewire watch`, which has the token, and fails aloud.
- **Test:** `tidewire: procedures.rs` takes the commands from the Markdown, and runs them on a real node with a token: with a peer, with none, and after a kill. `systemctl`, `journalctl` and `kubectl` are stand-ins. The real ones have not been run.
- **Cost:** The procedures need `log-level` at `info`.
- **Attacked:** Held. A node and its peer were killed 26 times during or just after a stop: the line came five times, and each time the peer had all 3,000. With a wrong token `watch` and `status` exit with 1. No peer can get the words into the log, since neither a network's name nor an address may have a space. Beside a peer of 0.1.0 the pool is handed over and kept.
