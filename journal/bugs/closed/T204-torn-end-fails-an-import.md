# T204: a loss of power could make an import fail for good

- **State:** fixed.
- **Found by:** the seeded search of imports.
- **How it showed:** `2 descend from a transaction that neither these files nor the node has`, in 5 of 120 seeds of `16d6c9c3`.
- **Cause:** A child behind a torn write was sent, and its parent had never reached the disk.
- **Fix:** Such a child is still sent, but it was never confirmed, so its refusal for a missing parent fails nothing.
- **Test:** The case `import_search`.
- **Cost:** None.
