# Heals that stall

A backlog came late or never, above all if its payments spent each other.

**How it went.** Children came before their parents, filled the room for orphans, and were fetched again ([N1](../bugs/closed/N1-heal-starved-by-chains.md), [N3](../bugs/closed/N3-chain-under-one-stamp.md), [N14](../bugs/closed/N14-orphan-in-a-large-slice.md), [N37](../bugs/closed/N37-refused-walk.md)). On busy processors a heal delayed new payments, which then had to be pulled too ([T7](../bugs/open/T7-heal-short-of-processor-time.md), [T37](../bugs/open/T37-long-heal-collapses.md)).

**What it taught.** Clients choose stamps, so an old stamp does not mean a settled slice. And work that grows with a backlog feeds on itself, unless new payments go first.

**What ended it.** Not yet. History now gets only the time that live relay leaves. And comparisons [yield to history](../decisions/stream.md), since they grow to fill whatever time there is. A backlog now comes [from a peer's log](../decisions/replay.md), which has parents first. A heal on crowded processors still takes over 30 s.
