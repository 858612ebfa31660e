# N102: a pin was never dialled, and showed as linked

- **State.** Fixed.
- **Found by.** Testing of the operator's tools.
- **How it showed.** A pinned listener moved with its key, and another took its address. The status said `linked`, and the newcomer's payment got 404.
- **Cause.** Any link to the key that had last answered at the pin's address stood for the pin, for ever.
- **Fix.** A key that was only learnt stands for it until its link ends or a dial fails. It keeps its right to an inbound slot, or two full listeners that pin each other might never link.
- **Test.** `a_pin_is_dialled_again_though_the_key_that_it_last_led_to_is_linked_elsewhere`, and the case `pin_follows_its_last_key_and_not_its_address`.
- **Cost.** One more dial after each such link. A pin without a key whose address fails shows as unlinked, even if that peer has dialled in.
