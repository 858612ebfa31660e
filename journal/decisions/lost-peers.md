# A lost peer that is back always stays

**Status:** current.

**The problem.** A partition heals only by a lost peer that is dialled again and kept. Three bugs each lost the link across by the rule for who keeps a slot:
[N143](../bugs/closed/N143-outage-ends-the-search-across-a-cut.md), [N146](../bugs/closed/N146-healed-link-finds-no-room.md) and [N491](../bugs/closed/N491-dead-stand-ins.md). Each fix caused the next.

**No such rule can be right.** Say that A has a slot and is lost, B stands in and is lost, A comes back, and then B does.
If A was beyond a cut and B had only crashed, A must stay. If A had only crashed and B was beyond a cut, B must. The node sees the same, so both must stay.

**The rule.** A lost peer that is back displaces those that stood in for it. If a senior has its slot, it takes the node's one *guest* link, beside the slots.

| Bound | Value |
|---|---|
| Links beyond `--outbound` | One. It stays until another peer comes back to a senior's slot |
| Lost peers that are dialled | Four for each slot, and at least 64. The longest lost goes first |
| For how long | A day, or for as long as the node lacks links |
| What an attacker gains by leaving and coming back | The guest link. He displaces no senior, and takes no slot that falls vacant |

| Option | Why not |
|---|---|
| Seniority alone | N146 |
| A surplus peer counts as new, which was the rule | N491 |
| It counts from when its rival was lost | Passes both cases, by reading. But a dead stand-in that is restarted after the heal then displaces the link across |
| Whoever is back wins | The same, and an attacker who has stood in once can take the honest peer's slot for good |
| A guest for every slot | Up to twice the links, and as many votes on the time for an attacker |

Only the chosen rule was built. The stories run it with 1 to 8 slots and up to five rounds of deaths, with and without discovery.

**What is left.** One guest can be displaced by the next, so a heal is undone if, at every node that links across, the link across is a guest and another shut-out peer returns later.
Two links into one netgroup still cost the junior, if the node has over four.
