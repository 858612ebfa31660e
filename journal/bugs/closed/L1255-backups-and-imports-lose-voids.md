# L1255: a backup and an import lost the voids

- **State:** fixed.
- **Found by:** a test of the operator's tools.
- **How it showed:** A sponsor had been revoked over a `ttl` before. The node was restored from the runbook's backup, and from its whole folder: `Complete`, and the leaked key paid again. An accepted child of a void payment could not be restored at all.
- **Cause:** A void outlives its revocation in the pool, and is then only in the file `voids`. The backup left that out, and the import did not read it.
- **Fix:** The backup has it. The import gives the node each piece of evidence first, and the node answers once that is on its disk. An older node cannot take it, so the import fails unless that knows the void by its end.
- **Test:** The case `backup_of_a_network_with_an_owner_loses_its_voids`, also with `--child`.
- **Attacked:** The first fix failed at an older node before it had sent anything, though the pool's own revocation would have told that (`import_into_0_3_0_refuses_the_revocation_that_it_holds`).
