# H41: a seed that a reload had removed was dialled again, with no check of its key

- **State:** fixed.
- **Found by:** Testing of the operator's tools.
- **How it showed:** With `--no-discovery`, a seed `KEY@HOST:PORT` was taken out of the file. When it had stopped and a stranger listened at its address, the stranger got an outbound link.
- **Cause:** A removed seed that had a link, or was being dialled, stayed in the book as any other listener, and became a lost peer.
- **Fix:** It is marked as withdrawn, and forgotten as soon as its link or dial ends. A dial that was under way gives no link. Without discovery the same goes for the addresses of its name. With discovery, one that has a link stays as before.
- **Test:** The case `removed_seed_is_dialled_again_without_its_key`; the story `without_discovery_it_is_not_dialled_again_once_its_link_or_its_dial_has_ended`.
- **Cost:** None.
