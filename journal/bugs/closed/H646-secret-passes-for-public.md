# H646: a secret key and a public one passed for each other

- **State:** fixed.
- **How it showed:** Both were 64 hex digits. `grant --owner-key owner.pub` signed with the public key as its secret, and succeeded. `node --owner $(cat owner.key)` started for half of all keys, and published the secret in its status.
- **Cause:** The format was taken over from the example, so that its payers' files would stay good.
- **Fix:** A secret key's text begins with `tidewire-secret-`, in the commands and in all three clients. `grant` and `revoke` also compare their key with `--owner`, if the settings have one. No release had the fault.
- **Test:** `neither_a_public_key_nor_another_secret_passes_for_the_owners_secret_nor_that_for_its_public_key`, and `swapped` in `clients/tests/wallets.py`.
