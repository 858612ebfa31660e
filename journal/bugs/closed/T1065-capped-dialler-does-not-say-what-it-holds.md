# T1065: a capped dialler's peers refuse digests long after its load has ended

- **State:** fixed. 0.3.0 and 0.2.1 have it. No answer was wrong.
- **Found by:** the random search on real nodes.
- **How it showed:** World 4300399 is a row of four, whose first only dials and has 100 kB/s. Its listener said for good that it "does not say what it holds", and the two beyond that all their outbound peers were behind.
- **Cause:** Traced with a build that printed each peer's state. The listener's only outbound peer was wiped, so it probed the dialler in its place, and that refused since its line was full. The dialler was then *mute* until it answered a probe.
  But a node that has an outbound peer again probes no inbound one, and passes do not count. So that lasted until the link ended.
- **Fix:** A mute inbound peer that is no stranger is to be covered, so it is probed once a second until it answers (`cover_wanted` in `readiness/mod.rs`).
- **Test:** `protocol: a_dialler_that_has_refused_to_say_what_it_holds_is_asked_again`. The world failed in four runs of five just before the fix, and in neither of two with it.
