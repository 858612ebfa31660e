# H73: a reload put back a pin's old key, and `peers add` without a key dropped the key

- **State:** fixed.
- **Found by:** testing of the clients.
- **How it showed:** Whoever had the old key, or any key, then got the link.
- **Cause:** [H67's rule](H67-reload-drops-the-key-of-a-pin.md) was in only one of the two places that set a pin, and did not rank two keys.
- **Fix:** A key is never dropped, and of two the one that the operator gave later stands.
- **Test:** The case `pin_loses_its_key_again`; `node: of_two_keys_for_an_address_the_one_that_was_given_later_stands`.
- **Cost:** To pin without a key, remove the pin first.
- **Attacked:** on real nodes; [the list of tests](../../testing.md) has the finds.
