# L88: an import into another network, or under a shorter `ttl`, said `Complete`

- **State:** fixed.
- **Found by:** testing of the operator's tools, and testing of the store.
- **How it showed:** 500 payments of `kestrel-test` spread through `kestrel`. At a node with a `ttl` of 10 s, payments that had been promised two hours were gone after 15 s.
- **Cause:** Only the lifetime was taken from the pool's label, and used only for what the node refused. The status did not name the network.
- **Fix:** The status has `network`, with the rule. If it differs, nothing is sent. Under a shorter life all is sent, and the status is 1. A node of an earlier release must show that it holds one of eight samples of the source, or the operator says `--same-network`. The file `network` stands in for a lost label.
- **Test:** The cases `import_into_another_network_is_complete`, `import_into_another_network_says_complete` and `import_into_a_release_that_does_not_name_its_network`.
- **Cost:** A move to other settings takes `adopt` first. An import into an earlier release that shares no payment with the source takes a flag.
- **Left:** A pool of 0.1.0 outside its data folder, or a file by itself, names no network, so that is not checked. To refuse would end the runbook's restore of one file.
