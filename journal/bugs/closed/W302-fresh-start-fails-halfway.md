# W302: starting afresh set the pool aside at a node that would refuse the import

- **State:** fixed.
- **Found by:** testing of the operator's tools.
- **How it showed:** With the API on a private address and no admin token, the import got 403. The lone node then called its accepted payment absent.
- **Cause:** The runbook checked nothing before it moved the pool.
- **Fix:** Its first step reads the settings, and ends unless the node will take an import.
- **Test:** `a_pool_is_not_set_aside_at_a_node_that_would_refuse_to_import_it`. The first script demanded an import by the API token alone, which is now refused on purpose, and so was not kept.
- **Cost:** Such a node needs an `admin-token-file` first.
- **Not built:** To ask the node. It may be one that does not start.
