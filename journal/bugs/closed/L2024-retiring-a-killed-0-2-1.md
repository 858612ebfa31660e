# L2024: retiring a folder of 0.2.1 destroys its undelivered payments

- **State:** fixed.
- **Found by:** a test of the operator's tools.
- **How it showed:** `import --dead-letters` said "Complete", and saved none of 100 expired payments that no peer had. A start would have filed all.
- **Cause:** Only the start knew that 0.2.1 records neither its last seconds nor what it imports while it is cut off.
- **Fix:** Both go by `unrecorded_since_ms`.
- **Test:** The case `retiring_a_killed_0_2_1_destroys_its_letters`.
- **Cost:** The import reads such a pool twice. After a kill it also saves the last 3 s of what peers had sent, as a start does ([W1478](../open/W1478-upgrade-files-relayed-payments.md)).
