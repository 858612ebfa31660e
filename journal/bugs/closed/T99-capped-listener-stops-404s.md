# T99: a listener at its cap stops a sound peer's 404s

- **State:** fixed for 404s, since [the question decides](../../decisions/every-difference.md#leaving-linked-peers-to-the-question). For digests it is part of [T68](../open/T68-one-liar-of-two.md). `9969ad98` does not have it, and `203d670a` does.
- **Found by:** the attack on the fixes of delivery. It is older than those.
- **How it showed:** It was offered a fifth more than its `--max-upload`, with 2% of late stamps. A peer that has two whole outbound peers besides refused every 404 until 5 s after the load.
- **Cause:** An honest form of [T68](../open/T68-one-liar-of-two.md). A node whose uplink is limited refuses its peers' probes, to spare its line (`relay/receive.rs`). Its first hop also gets the late stamps from it before anyone else.
  In the trace that peer's record was mute and held nothing else. One that sends old stamps and will not say what it holds is just what the holder of a backlog behind a thin line looks like, so all stamps are unproven (`readiness/owing.rs`).
- **Tried:** Nothing but that trace. The capped node could answer its first hops' probes. But most probes leave history out, so each answer would end the 503 before a backlog had shown, and it would have to be shown first that this denies nothing.
- **Test:** The case `capped_listener_stops_a_peers_404s` now passes.

## It came back with every peer's no

- **Found by:** A pass over all the audit's cases after [that rule](../../decisions/every-peers-no.md). All five sound nodes refused 39 or 40 of 40 misses.
- **Cause:** The capped listener's peers forward each question to it and to each other. Asked a second time, a node was neutral at once, with an Unsure remark for the mute peer that it had "not asked". That remark now binds. A trace showed that the mute peer had said no to every one of those questions.
- **Fix:** The later asker waits for the first reply of each peer that owes something, and gets the remark only if one of those has not looked, doubts, or knows an ID. First replies wait for nobody, so no wave waits for itself.
- **Rejected:** Leaving the remark out for later askers. The first asker may be a forwarder that ignores this node's doubt.
- **Failed attempts:** Two stories of whole networks passed without the fix, or refused for another reason. The third puts the two questions by hand.
- **Test:** `a_question_that_reaches_a_mute_listeners_peer_twice_meets_no_doubt`, and `unless_that_listener_holds_the_payment_or_has_not_looked`.
- **Cost:** Beside a mute peer, one more reply and up to one round trip for each later asker.
