# H67: a reload dropped the key of a pin

- **State:** fixed.
- **Found by:** testing of the operator's tools.
- **How it showed:** The settings pinned an address, and the operator added its key by command. After a reload another key got a link there.
- **Cause:** Of two pins of one address the last stood.
- **Fix:** One with a key outranks one without.
- **Test:** The case `reload_drops_the_key_of_a_pin`; `a_pin_without_a_key_never_takes_the_place_of_one_with`.
- **Cost:** None.
