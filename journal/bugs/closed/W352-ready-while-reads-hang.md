# W352: a node whose reads hung stayed ready

- **State:** fixed.
- **Found by:** testing of the operator's tools.
- **How it showed:** Each GET got `busy`, but `/readyz` was 200 and the log silent. So a balancer kept the node, and no alert fired.
- **Cause:** Only single requests looked at how long a read had lasted.
- **Fix:** The driver looks too, by the same rule, and the node is unready until 2 s after the last such read. The usual warning and alert follow.
- **Not built:** To refuse submissions too, as after a failed read. They still succeed, and one slow read of the scrub would have turned every client away. So `tidewire_busy` stays 0.
- **Test:** The case `ready_while_its_reads_hang`, which also asks that the node be ready again afterwards.
- **Cost:** One read of over 0.9 s makes a node unready for 2 s.
