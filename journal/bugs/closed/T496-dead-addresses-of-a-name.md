# T496: a name's dead address used up a whole dial

- **State:** fixed.
- **Found by:** reading, beside N493.
- **How it showed:** A pinned name with eight addresses, of which seven dropped every packet, needed eight dials on average.
- **Cause:** Addresses were tried one after another, within one time limit.
- **Fix:** The next is tried beside the last after 250 ms, as in RFC 8305.
- **Test:** The case `dead_addresses_of_a_name_use_up_its_dials`.
