# H82: a listener knows a dialler again though its `secret` has been removed

- **State:** open. It is the cost of the fix of [H66](../closed/H66-wiped-dialler.md), and no release had it.
- **Found by:** reading the documents against the promises.
- **How it shows:** In a story. A dialler that uses no proxy starts with an empty folder and a new key, and gives the same hashes of [where it runs](../../decisions/where-a-node-runs.md).
  A peer can also test a guess of its host name, if it has no `/etc/machine-id`.
- **Cause:** The hashes are meant to outlast a wipe, and a wipe removes `secret` too.
- **Tried:** Nothing. To mix `secret` into them would bring back H66, in which a listener refuses digests until expiry. With `--proxy` they have nothing of the machine, and change with each boot.
- **Test:** `protocol: a_dialler_without_its_secret_should_be_new_to_a_listener` is expected to fail.
