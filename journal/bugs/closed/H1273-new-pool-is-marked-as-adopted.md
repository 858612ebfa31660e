# H1273: a node with an owner did not start once its pool's label was lost

- **State:** fixed.
- **Found by:** a test of the operator's tools.
- **How it showed:** That one empty file was removed. `verify` said `Sound`, and the start was refused. Without an owner it went on.
- **Cause:** A folder with no record counted as having had no rule, so the first start under one marked the new pool as adopted. For such a pool the file `network` does not stand in for the label.
- **Fix:** A pool with neither label nor file has had no other settings, and is not marked.
- **Test:** The case `node_with_an_owner_does_not_start_without_its_label`.
- **Not fixed:** A folder that 0.3.0 has marked keeps its mark. `tidewire adopt` gives it a label again.
