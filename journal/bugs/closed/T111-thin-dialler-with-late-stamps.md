# T111: a steady dialler on a thin line stops its listeners' 404s in spells

- **State:** closed. Its case was expected to fail, and passed both runs on two later builds. Which change cured it was not traced. It needs no fault, and nothing is lost or denied.
- **Found by:** The attack on the fix of W180, which caused it.
- **How it showed:** A dialler with 1 Mbit/s accepted 220 payments a second, stamped 5 s late. Some listener refused all 404s in about a third of the looks, until 3 s after the load. Before that fix none did.
- **Cause:** By reading, 42 late stamps that come from an inbound peer at once pass for a backlog.
- **Tried:** Nothing. W180's fix stays, since it ends wrong 404s.
- **Test:** The case `steady_late_stamps_of_a_thin_dialler_stop_404s` used to fail. CI does not run it.
