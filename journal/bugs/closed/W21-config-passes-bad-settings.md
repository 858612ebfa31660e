# W21: `tidewire config` passed settings that the node refuses

- **State:** fixed.
- **How it showed:** it passed `max-pool-size = 32` and a bad `key-file`. `dial-from` beside `proxy` in a file was taken and
  ignored. `get` aborted on a closed standard error.
- **Cause:** those settings were checked only as the node used them. Clap's `conflicts_with` does not see a file's values.
  `eprintln!` panics if it cannot write.
- **Fix:** `Config::check` makes the checks of a start that need no port and change nothing, and both `config` and SIGHUP
  call it. The conflict is checked after parsing. All complaints go through one function that ignores a failed write, and a
  lint keeps it so.
- **Test:** `settings_that_a_node_would_refuse_do_not_pass`, `a_closed_standard_error_changes_no_exit_status`.
- **Cost:** a node whose file has both `proxy` and `dial-from` no longer starts.
- **Attacked:** `config` against a real start, on 23 sets of flags. It passed `listen` and `api` on one port, and now does not.
  It also passed a key file that is missing and cannot be made, in a read-only folder or behind a dangling link, and now
  does not: `a_key_file_that_cannot_be_made_does_not_pass`. It judges by the rights of whoever runs it, and cannot foresee a full disk.
- **Attacked again:** `config` still passed `[::]` beside an address of IPv4 on the same port, though the node's socket takes both. Now it does not.
