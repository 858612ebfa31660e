# T277: one slow look-up fixed a stale address for a minute

- **State:** fixed.
- **Found by:** testing of the operator's tools.
- **How it showed:** A pinned peer came back at another address, and the heal took 65 s in place of 4.
- **Cause:** An answer that was too late for its dial served all dials for 60 s, and none looked the name up again.
- **Fix:** Each dial that uses such an answer also begins a new look-up.
- **Not built:** To use it only once, with which every other dial would fail beside a resolver that stays slow.
- **Test:** The case `one_slow_lookup_pins_a_stale_address`.
- **Cost:** A look-up for each dial, as with a prompt resolver.
