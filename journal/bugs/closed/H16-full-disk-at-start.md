# H16: a full disk kept a node from starting

- **State:** fixed.
- **How it showed:** With no inode left, a restarted node exited, so it served nothing and deleted nothing. A first start on a full disk left an empty key file, which stopped every later one. And `time` could not be saved.
- **Cause:** A start had to make three files. The key file was made before its text was written. `time` was only ever replaced by a new file.
- **Fix:** The store opens without the run's files, takes nothing, and has its writer make them when it can. A file that cannot be filled is removed. `time` is overwritten in place if it cannot be replaced.
- **Test:** `store: room.rs`, the last test; `node: small_file.rs`, `time_file.rs`.
- **Cost:** None. Until the run has its files, the newest segment is not deleted, and the run's cursors may start from the beginning at the next. A new, empty folder still needs room to start.
- **Attacked:** A full disk still stopped a start if a sector was bad too; see [L1](L1-read-outage.md).
  A crash on a full disk that cannot overwrite stopped it too: [H23](H23-no-start-where-overwriting-fails.md).
