# T323: among two releases, a wiped node can give no digest for over a minute

- **State:** closed, since [no node links to 0.1.1 any more](../../decisions/dropping-0-1-1.md). From 0.2.1, one run of `upgrade` broke no promise, and that check must now pass.
- **State at 0.2.1, which the rest describes:** open. Nothing is lost or denied. `16d6c9c3` passed its one run.
- **Found by:** the audit.
- **How it showed:** In both runs of `upgrade`, on `58c51d32` and `da6f7ea5`, a node that had been wiped or taken back to `c1710f9c` gave no digest within a minute. The trial then ran out of time.
- **Cause:** Not traced. In the second run, a node that was still of `c1710f9c` had one second of stamps unproven for over two minutes. [Nobody overrules such a doubt](../../decisions/every-peers-no.md) any more.
- **Fix:** None was tried.
- **Test:** The audit's `upgrade`, in which that check is expected to fail. CI does not run it.
