# N1421: `watch --quiet` did not say that a printed payment had become void

- **State:** fixed.
- **Found by:** a second test of the clients and connectors.
- **How it showed:** It said nothing, though the guide promises a warning of each new void.
- **Cause:** That was logged like a setback that is being tried again.
- **Fix:** It is logged as an error, like the warning of expiry.
- **Test:** The case `quiet_watch_never_tells_of_a_void`.
