# H62: one payer's held payments stop all crossing at a bridge

- **State:** open. It came with the fix of [T63](bug-T63-bridge-stays-behind.md).
- **Found by:** the attack on that fix.
- **How it showed:** A payer sent a chain of payments whose envelopes have no room for a parent, and 423,000 small children behind it. Another's payment had not crossed after 45 s.
- **Cause:** The bridge reads nothing more while 420,000 are held, and goes through all of them for each step of the chain. That limit also counts payments and not bytes.
- **Tried:** [T73](bug-T73-held-chain-passes-one-a-second.md)'s fix takes the pause out of each step, but the case was not run again. Held payments could be filed under what they wait for.
- **Test:** The case `one_payers_held_payments_stop_the_bridge` is expected to fail.
