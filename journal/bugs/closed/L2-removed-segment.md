# L2: a payment was accepted into a file that had been removed

- **State:** fixed.
- **How it showed:** The empty active segment was removed. The node never mended it, accepted the next payment, and had lost that after a kill.
- **Cause:** An empty segment was never ended, even if it was damaged. And any segment whose file was removed took OKs until the next check, up to 5 s later.
- **Fix:** A damaged segment ends even if it is empty. The writer checks after each sync that the file still has its name, and [an OK](../../../docs/store.md#what-an-ok-rests-on) then needs the record in a file that has one. A removed `format` is written again too.
- **Test:** `store: vanishing.rs`, `node: confirming.rs`.
- **Cost:** An `open` and a `stat` for each sync.
- **Attacked:** Its tests fail without the check of the name. By reading, a replaced file and a removed folder, `synced` or `roll` cost nothing either.
