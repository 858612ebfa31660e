# H52: a pin was not dialled once its old key was banned

- **State:** fixed.
- **Found by:** Testing of the operator's tools.
- **How it showed:** A peer was pinned by its address, its key was banned, and it came back with a new one. It was not dialled for as long as the ban lasted.
- **Cause:** The last key that had answered was taken for one that the operator had given.
- **Fix:** Unless the operator gave the key, the pin is dialled again after 15 s.
- **Test:** The case `pin_is_not_dialled_after_its_old_key_is_banned`; the story `a_pin_whose_last_key_is_banned_is_dialled_until_another_answers`.
- **Cost:** A handshake every 15 s with a pinned peer whose key is banned.
