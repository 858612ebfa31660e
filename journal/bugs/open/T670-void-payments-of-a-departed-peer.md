# T670: a departed peer's void payments can stop 404s and digests until expiry

- **Kind:** `not_ready` without need
- **Summary:** A peer that shows void payments and leaves for good can stop the 404s and digests of those stamps, until expiry.
- **State:** open. No answer is wrong, and only a network with an owner has it.
- **Found by:** `tidewire-lab scale FOLDER theft --nodes 6 --rate 100 --events 12`, at seeds 49 and 59. With `--events 15` and seed 0, about one run in four has it.
- **How it showed:** A thief's node left 0.6 s after it had linked. Its peers gave no digest to the end of the run.
- **Cause:** A node remembers that a departed peer held more than it did, mostly as counts and hashes, which do not tell whose grant the payments were of. Void ones never come.
  A peer that is proved to ignore voids leaves no gap. But the proof is for one link, and the peer may leave on a later one, as to a node that has just restarted.
  An honest peer that leaves between a void and its next comparison and is not known again looks the same. To forget every such claim at a void would let a thief, who chooses the period, cause wrong denials of other sponsors' payments.
- **Remedy:** [The runbook's](../../../docs/runbook.md#a-node-is-not-ready), as for any peer that claims something and leaves.
- **Test:** none that fails every time. The search's seeds fix its events, but not their timing.
