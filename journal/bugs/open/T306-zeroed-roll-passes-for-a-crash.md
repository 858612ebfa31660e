# T306: `verify` takes a zeroed `roll` for the work of a crash

- **Kind:** Stops, warnings and costs
- **Summary:** `verify` does not report a zeroed `roll`, which a crash can leave too. That file holds no payments.
- **State:** open.
- **Found by:** testing of the operator's tools.
- **How it showed:** "Sound", with status 0. No payment is lost, and the next start writes the file again.
- **Cause:** A full disk empties the roll. A loss of power during its next write can leave the new length with no bytes, which is the same file. Beyond 63 segments the roll takes several sectors, so a crash explains any content. To report those would call a crash damage.
- **Fix:** None.
- **Not tried:** To write it under a new name each time, with the checksum in that name. That changes the format, and needs a new file on a full disk.
- **Test:** The case `verify_overlooks_a_zeroed_roll` is expected to fail.
