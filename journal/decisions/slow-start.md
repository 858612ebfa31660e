# Opening links by degrees after a restart

**Status:** current. It builds what [common-restart](common-restart.md) had traced.

- **The problem.** 150 nodes with 32 links that are killed under load, and start together, never deliver again ([T1470](../bugs/closed/T1470-common-restart-collapses.md)).
- **The choice.** A restarted node begins with four outbound links, and opens the rest as processors allow (`links/growth.rs`). A starved thread gives its ticks a fifth of its time. Saves are cheaper, and none is later. A status waits for the next tick.
- **The number.** The heal takes 16 to 53 s on 8 cores, against never. Three seeds of five keep 30 s.
- **The misses.** On 6 cores it takes 48 s or more, and on 5, which just carry the control, it does not end. Nodes answer reads only after 55 s or more.

Unless a row says otherwise, each figure is one run of `scenarios/common-restart.toml`, shortened to 50 s after the restart. The builds had thin LTO, and four to eight networks ran side by side on a quiet AMD EPYC.

## In turn with the code before

The whole scenario, on 8 cores each. The two builds ran side by side, and the later one has other changes of the same day. The first two seeds ran together, while the host was short of time.

| Seed | 41 | 42 | 43 | 44 | 45 |
|---|---|---|---|---|---|
| `0b314b36`: heal | Never | Never | Never | Never | Never |
| `46d8f467`: heal, s | **53.2** | **41.2** | 20.0 | 21.3 | 15.9 |
| Links left, of 32: before; after | 10; 32 | 9; 32 | 11; 32 | 10; 32 | 12; 32 |
| The median node has caught up after, s | **Not in 75** | 72 | **Not by the end** | 67 | 55 |
| Nodes that were never ready, of 150 | **116** | 0 | 0 | 0 | 0 |

No client read in these runs. Each broke the limit of 1 s for an OK at p99.

## Whose word holds a node back

| Design | What happened |
|---|---|
| Double each second unless short of time | Nodes doubled while no listener was up yet, and had 15 links when the first difference showed. Collapsed |
| Dials that hang for a second fill no slot | Starved listeners are slow to answer, so diallers had 9 links after 3 s. Collapsed. It now takes 5 s without any peer |
| Also hold for a backlog, or if half of the peers answer late; force growth after 15 or 30 s | Healed in 16.5 s on 8 cores. But peers that answer late kept a besieged node from its one honest peer: 32.6 s at p99 in `peers_that_answer_late_do_not_pass_for_a_thin_uplink`. Forced growth beside a backlog brought the collapse back |
| **Hold only for the node's own lateness, or its peers' firm marks; always grow, at four rates** | 17.6 to 21.0 s on 7 and 8 cores, and that simulation passes |
| The same at a first run too | Two simulations failed. Links that are made while all pools are empty are covered for nothing, and three seconds later that takes many proofs. So only a node with remembered addresses holds back |
| Three first links | No heal on 6 cores, and a worst backlog of 22,000 for 13,000 |
| Half the rates | 47.7 s on 6 cores, for never. It doubles the wait for reads |

Diallers are hardly late themselves, at 70 to 140 ms a second for a threshold of 150, and it is their links that starve a listener. So they need its word. A mark was firm only in a busy flood, and a collapsed network has none, so a node whose slots are closed says so whatever the flood.

## Why it is safe

- A node has not caught up until it has dialled for all its slots, and those dials have had their usual 3 s. Until then it tells its peers the highest doubt. Without that wait, 6 cores did no better: 45 s, and no node ready.
- A listener waits for its last run's diallers only for some seconds. A node that draws its peers anew was never sure to come back, but for its anchors, which still go first. One without discovery that has a slot for each seed was, and still dials all at once.
- **What is left of that:** a starved node with discovery may now reach a listener after that has stopped waiting. If no other path joins the two, the listener can deny what only that node holds, as it would if the node had started later.
- Slots always open, at one in 4 s at the least. Peers that say that they are starved, and that none has caught up, stretch 32 slots to 30 s, or 2 minutes if they also feed the node a backlog. It is unready for the first 30 s, and denies nothing meanwhile.

## Ticks

A listener with 112 links needs 5 ms for a tick. With 3% of a core that is over 100 ms, so the next tick was due when one ended, and **each single message waited for a tick of its own.** After a pause of half of 100 nodes on five cores, ticks took 27% of the machine, and all messages 3%.
The node now measures how long the next input waits behind a tick, and leaves five times that between two, up to 0.5 s.

| Cores | Without | With | Ticks every 250 ms while late | Both |
|---|---|---|---|---|
| 8, all links at once: links left after 50 s | 8 of 32 | 16 | | |
| 5: the worst backlog at the end | 40,000 | 6,000 | 13,000 | 7,000, without saves |
| 6: heal | Never | Never | Never | 51.6 s |
| 8: heal | 16.5 s | | | 15.9 s |

The second rule holds only while slots are closed, so that a heavy flood keeps its ticks.

## Saves and statuses

Saving took 28% of the machine with all links, and 9% with four. Half of the saves only add one peer's gaps, or change something else. Each gap's text is now written once, the second copy's gaps get the room that other lists leave, and merging goes by peer. In a collapse of 100 nodes that still leaves 15%.
**So saving is cheaper, and has no bounded share.** A later save has to be paid for by doubting all stamps of each linked peer after a crash, which is [T1832](../bugs/closed/T1832-crash-in-a-catch-up-leaves-gaps.md) again. With no saves at all, 6 cores healed in 40 s.

On 6 cores, a status that waits for the next tick left a backlog of 13,000 where one with a tick of its own left 17,000. Single runs cannot tell that from chance.

## The collapse after a surge or a pause

This is `collapse`: 100 nodes with 32 links at 2,000 tx/s, with a tenfold surge of 5 s, a pause of half, or a restart of a tenth. Four cores just carry its control, in some sittings.

| | Surge, 5 cores | Surge, 6 | Pause, 4 | Pause, 5 | Restart, 4 |
|---|---|---|---|---|---|
| Without these rules | Never | 32.0 s at p99 | Never | 3.8 s | Never |
| With them | Never, twice | 15.6 s; 28.3 | Never, three times | 4.0 s | 1.8 s, 2.1; never, where it lagged before |
| No saves at all | Never | | Never | | |
| Links without the flood get 4 turns at a time, for 64 | Never | 31.8 s | Never | 5.6 s | Never |
| That, with ticks at an eighth and up to 1 s | Never | | Never | | |

So **a fixed share for all but the payments does not end the collapse,** as far as it was tried: for ticks, and for the links' turns. Comparisons have no such share, so `replay/pressure.rs` and the seats stay.
Where cores are shared, a listener's relay gets no more than any other thread that is awake. Savers and clients that try again took a third of the machine.

## Wrong guesses

- **That anchors would crowd the first links onto a few listeners.** They had 8 to 26.
- **That a flood's link waits behind a hundred others in the driver's queue.** It does, and letting it pass gained nothing.
- **That a status cost a tick of its own in the collapse.** That tick was due anyway.
