# T279: there was no way back beside a single node of `c1710f9c`

- **State:** fixed.
- **Found by:** testing of the operator's tools.
- **How it showed:** Once anything in the folder had expired, the import into the old node failed after 30 s, with `the node stays busy`.
- **Cause:** The stop had left that node without a peer, and it then says `busy` for a stamp that is too old. The import insisted on its verdict.
- **Fix:** At a release without imports, `busy` for a stamp that has expired by that node's clock and this machine's counts as its `clock` would. As before, the status is 0 only if the source, peers or the operator bear that time out.
- **Test:** The case `way_back_fails_beside_one_old_node`.
- **Cost:** None.
