# W2036: an import's batch overtakes its list, and makes false letters

- **State:** fixed.
- **Found by:** a test of the operator's tools.
- **How it showed:** A node started afresh under load on a busy machine, and later filed up to 1,200 delivered payments as dead.
- **Cause:** The list of what peers are known to hold was answered once it was queued. The batch came by another queue, which the driver could take first.
- **Fix:** The answer waits until the driver has the list.
- **Test:** The case `import_overtakes_its_list_and_makes_false_letters`.
