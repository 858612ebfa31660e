# H82: a listener knows a wiped dialler again, though its `secret` has gone too

- **Kind:** Hangs and holes
- **Summary:** A listener recognises a dialler whose whole folder was wiped, though its `secret` has gone too. *No fault needed.*
- **State:** fixed for a node that removes its `secret` and keeps its folder, and open for a wipe. It is the cost of the fix of [H66](../closed/H66-wiped-dialler.md).
- **Found by:** reading the documents against the promises.
- **How it shows:** In a story. A dialler starts with an empty folder and a new key, and gives the same hashes of [where it runs](../../decisions/where-a-node-runs.md).
  A peer can also test a guess of its host name, if it has no `/etc/machine-id`. With `--proxy` the hashes have nothing of the machine, and change with each boot.
- **Cause:** The hashes are meant to outlast a wipe.
- **Fix:** A folder that has had peers and lacks its `secret` marks the new one as renewed. That is mixed into all three hashes from then on (`a_node_that_removes_its_secret_has_another_place_from_then_on`).
- **Cost:** Such a node settles no debt by coming back, and nor does it after a later wipe. Its peers wait until they hold what it showed, or that has expired.
- **Why the rest stays:** Two promises contradict each other there. A listener can stop waiting for what a wiped dialler showed only if it knows that dialler again, which is just what this one forbids.
  A wiped node keeps nothing, so it cannot tell a listener that is owed from one that only says so. To mix in every `secret` would have each wipe stop digests until expiry.
- **Looked at again for 0.3.0,** and three fixes were not built:
  1. To keep `secret` outside the folder, and delete the places. The contract says that the data folder is everything that a node keeps, and a container or a hardened unit has nowhere else to write.
  2. To key the place by the folder's `secret`, which is one line. A range that a peer has claimed still ends only by its return, an import or expiry, so each wipe could stop digests for a lifetime.
  3. To derive the hash of the host from the boot too. Nothing compares that hash alone, so this would cost nothing in a network of one release, and a wiped dialler would be known only until its machine reboots.
     But a node that is upgraded without a reboot would then be a stranger to the peers that wait for it. It is worth doing with the next change of that message.
- **Test:** `protocol: a_dialler_without_its_secret_should_be_new_to_a_listener` is expected to fail.
