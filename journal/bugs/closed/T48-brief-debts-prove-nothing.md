# T48: debts that were saved in brief could not be proven

- **State:** fixed. The work on [T37](../open/T37-long-heal-collapses.md) had caused it, and no release had it.
- **How it showed:** In a story, a node with 24 peers was restarted in a heal in which it was short of processor time, and half of them stayed away. A minute later it held everything, but 50 s of stamps were [unproven](T33-unproven-for-a-lifetime.md), as they would be until they expired.
- **Cause:** Such a node saved a long description as one range, with no fingerprint to prove it by.
- **Fix:** That was undone. All fingerprints are saved.
- **Test:** `if_some_of_them_never_come_back_it_proves_what_they_had_described` fails without the fix.
- **Cost:** Writing `debts.txt` again takes 13 to 16% of the relay's thread in a crowded heal.
