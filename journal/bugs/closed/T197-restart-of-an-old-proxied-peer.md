# T197: a restart of a `c1710f9c` listener with `--proxy` can end its peers' digests

- **State:** closed, since [no node links to 0.1.1 any more](../../decisions/dropping-0-1-1.md). With a listener of 0.2.1 the case passes.
- **State at 0.2.1, which the rest describes:** open, as a form of [T33](T33-unproven-for-a-lifetime.md). No answer is wrong.
- **Found by:** Testing of the record of clients' requests.
- **How it shows:** Such a listener, without a `key-file`, is killed while a node fetches from it among late stamps. It comes back whole. The node and its peer refuse digests and 404s for those stamps, with nothing missing.
- **Cause:** That release does not say where it runs if it has a proxy, and it has a new key. So nothing proves that it is the debtor, and no guess proves its fingerprints.
- **Failed attempt:** `09041c52` let the address and the folder's name settle a debt that has no place, if the listener began after the debtor was last heard. The case passed.
  But a clone that starts later behind the same load balancer says the same, which was [W47](W47-debt-settled-behind-a-balancer.md). The node then called itself complete without accepted payments, in `nor_a_clone_that_starts_later_if_the_debtor_names_nothing`. So it was removed.
  The node receives the same from both, so no rule can tell them apart.
- **Way out:** Give such a listener a `key-file` before the upgrade, or run `tidewire forget debts` at its peers.
- **Test:** The case `restart_of_an_old_proxied_peer_ends_digests` is expected to fail.
- **Also tried:** Proving the debt by the order of the debtor's pool, as [after an import](T33-unproven-for-a-lifetime.md#after-an-import), was dropped once the case's debt had been read. It had no fingerprint at all: the listener had delivered without describing its pool. Only proof of identity could end that.
