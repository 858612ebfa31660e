# L95: an import overlooked a second pool in a folder that it might not list

- **State:** fixed.
- **Found by:** testing of the operator's tools.
- **How it showed:** Status 0, with none of that pool's 1,000 payments sent.
- **Cause:** An error in listing a folder passed for an empty one.
- **Fix:** It is status 1, except for `lost+found`.
- **Test:** The case `import_overlooks_a_pool_that_it_may_not_list`.
- **Cost:** The importing user must be able to list all of `PATH`.
