# T78: a chain with recurring payments of over 64 parents still fell behind at a bridge

- **State:** fixed. It was left of [T73](T73-held-chain-passes-one-a-second.md).
- **Found by:** testing of the clients.
- **How it showed:** From about 1,200 a second such a chain never caught up.
- **Cause:** Each such payment took a round with its rest, and had all that were held wrapped again.
- **Fix:** That of [H62](H62-one-payer-stops-the-bridge.md). No round rests while something is ready.
- **Test:** The case `held_chain_still_falls_behind`; `only_the_children_of_what_is_settled_are_looked_at_and_at_once`.
- **Cost:** None. Each such payment still takes one request and its sync.
