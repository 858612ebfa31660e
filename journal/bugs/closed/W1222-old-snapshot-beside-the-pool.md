# W1222: an old snapshot beside the pool hid its rollback

- **State:** fixed.
- **Found by:** a test of the operator's tools.
- **How it showed:** A snapshot was unpacked in the node's folder and copied to `pool`. There was no mark, and once the copy was tidied away the node gave a whole digest without its accepted payments.
- **Cause:** Any folder with the same tag and a new `ctime` passed for the last pool, set aside.
- **Fix:** It must also have a file that reaches as far as what the pool lacks.
- **Test:** The case `old_snapshot_beside_the_pool_hides_its_rollback`.
