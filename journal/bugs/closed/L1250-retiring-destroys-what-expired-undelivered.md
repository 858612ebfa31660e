# L1250: retiring a node or starting it afresh destroyed what had expired undelivered

- **State:** fixed.
- **Found by:** a test of the operator's tools.
- **How it showed:** A node was down for a `ttl` with three payments that no peer had. The import said `Complete. Expired: 3`, and the runbook removed the pool. No log, counter or file named them. The steps for Kubernetes and for going back also removed letters that had been filed.
- **Cause:** The import read only the pool, and only counted the expired. The pledge and the letters lay unread beside it.
- **Fix:** It reads the whole folder, and objects to letters and to whatever has expired in the pledge. For a pool that is set aside it reads the running node's pledge, and waits up to 30 s for that node to file them itself. `--dead-letters FILE` saves and syncs both kinds, and ends the objection. See [the decision](../../decisions/leave-to-remove.md).
- **Test:** The case `retiring_destroys_what_expired_undelivered`, also with `--filed`. `letters.rs` follows the way out, and `import_reads_the_folders_of_earlier_releases_whole` retires nodes of 0.2.1.
- **Cost:** A script that meets letters now stops. Saving them reads the pool a second time. A pool apart from its folder has no pledge, so its expired payments get only a warning.
- **Attacked:** Beside any other objection the first fix wrote no file, not even of filed letters, and a damaged folder still gave 3, at which the runbook lets it go. Filed letters are now always saved, and unsaved ones give 1 (`last_import_of_a_dead_node_saves_no_dead_letters`). It also handed back void payments, which their payers had paid again (`import_makes_dead_letters_of_void_payments`).
