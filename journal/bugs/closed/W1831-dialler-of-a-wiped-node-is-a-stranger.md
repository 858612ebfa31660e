# W1831: a wiped node that caught up quickly took its returning dialler for a stranger

- **State:** fixed. A faster replay exposed it.
- **Found by:** the story below, in CI.
- **How it showed:** A listener started with an empty folder, and had caught up within 3 s. A holder then dialled it, showed its pool, delivered nothing and died. The node denied what was lost.
- **Cause:** A peer that dials in during a catch-up is believed, and one that does so later is a stranger. A node that keeps its folder waits for its diallers, but a wiped one does not know them. So its evidence depended on its being slow.
- **Fix:** In its first 10 s, a node with a new folder takes nobody for a stranger once it has fetched old payments. That is the time which a peer has to come back elsewhere too.
- **Test:** `protocol: a_wiped_node_does_not_deny_what_a_holder_that_only_dials_has_shown`.
- **Cost:** Whoever dials a new listener in those seconds can leave it a gap, as anyone could during its catch-up.
