# L11: two documented procedures removed the only copy

- **State:** fixed.
- **How it showed:** `installing.md` let a volume go if the log had no warning, which is so after `kill -9`. The runbook saved a pool with `curl --silent`, which exits with 0 on a 401, and then removed it.
- **Cause:** Both took the absence of an error for proof.
- **Fix:** A pool is removed only if the run that has just been stopped says that it `may be removed`. Without that line it is moved aside. The runbook uses `tidewire watch`, which has the token, and fails aloud.
- **Test:** `tidewire: procedures.rs` takes the commands from the Markdown, and runs them on a real node with a token: with a peer, with none, and after a kill. `systemctl`, `journalctl` and `kubectl` are stand-ins. The real ones have not been run.
- **Cost:** The procedures need `log-level` at `info`.
