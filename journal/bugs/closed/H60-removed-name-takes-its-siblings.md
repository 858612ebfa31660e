# H60: removing one seed's name dropped the addresses of the other names in its domain

- **State:** fixed. [H41's fix](H41-removed-seed-is-dialled.md) had caused it.
- **Found by:** Testing of the fixes to the operator's tools.
- **How it showed:** Without discovery, `b.example.org` was taken out of the seeds. A listener of `a.example.org` was then not dialled again after its restart.
- **Cause:** A name's addresses were picked by its netgroup, which is its domain.
- **Fix:** The book notes which entries each name has stood for.
- **Test:** The case `removing_a_seed_drops_its_siblings_addresses`; `a_name_that_is_taken_back_takes_along_only_its_own_addresses`.
- **Cost:** None.
