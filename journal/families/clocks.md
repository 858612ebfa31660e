# Wrong clocks

A payment expired early or came back, because a clock was stepped, paused or shared by its witnesses.

**How it went.** A restart forgot that peers had refuted the clock ([W9](../bugs/closed/W9-refuted-clock-forgotten.md)). One peer with the same error confirmed it ([L38](../bugs/closed/L38-one-wrong-peer-confirms.md)). A reboot dropped what peers had said ([L70](../bugs/closed/L70-boot-drops-a-word.md)). The fixes then stopped sound nodes ([T13](../bugs/closed/T13-one-netgroup-is-outvoted.md), [T59](../bugs/closed/T59-departed-seed.md)).

**What it taught.** Expiry destroys data, and acceptance promises a life, so they need opposite bounds on the time. Evidence about a clock has to last as long as the payments that depend on it.

**What ended it.** A node [deletes by the earliest credible time and accepts by the latest](../decisions/clock-rules.md), and keeps the evidence in [one record](../decisions/small-files.md). What no witness can contradict is still open ([L10](../bugs/open/L10-one-wrong-clock.md), [W106](../bugs/closed/W106-expiry-waits-for-wrong-peers.md)).
