# W140: a restarted listener denied what a dialler held that had pinned it

- **State:** fixed.
- **Found by:** the testing of the core.
- **How it showed:** After 15 s of downtime, 11 of 48 listeners denied a payment of such a dialler for up to 2 s.
- **Cause:** It waited 3 s, which is enough for a lost peer. A pin is dialled up to 6 s apart.
- **Fix:** That of [W126](W126-diallers-with-several-seeds.md). A node waits as long for its own pins.
- **Test:** The case `pinned_diallers_come_back_too_late`, and `protocol: and_for_those_that_have_pinned_it_or_that_it_has_pinned`.
- **Cost:** After a cut, a node is ready up to 8.5 s later if a pinned peer does not come back.
