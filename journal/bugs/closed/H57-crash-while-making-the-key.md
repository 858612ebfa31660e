# H57: a crash while the key file was being made stopped every later start

- **State:** fixed.
- **Found by:** Testing of the core.
- **How it showed:** A node was killed between making its `key-file` and writing it. From then on it exited with `a secret key is 64 hex digits`.
- **Cause:** The file was made under its own name, and then filled.
- **Fix:** It is filled and synced under another name, and then linked into place. So are `secret` and the second copies.
- **Test:** The case `crash_while_making_the_key_stops_every_start`, which CI runs.
- **Cost:** Such a crash leaves a file `….new` beside it, which only its owner can read, and which may be removed.
