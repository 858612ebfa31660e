# W2025: a sound folder of 0.2.1 passes for a rollback

- **State:** fixed.
- **Found by:** a test of the operator's tools.
- **How it showed:** `verify` and `import` exited with 3 if its last run had admitted nothing.
- **Cause:** They looked for a payment at the position where that run had said that its log ends. An idle run names the position just before its own, empty segment.
- **Fix:** A segment beyond that position meets it too.
- **Test:** The case `sound_folder_of_0_2_1_passes_for_a_rollback`.
