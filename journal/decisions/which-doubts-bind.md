# Which doubts bind a peer

**Status:** current. It narrows what [every peer's no](every-peers-no.md) calls a doubt at first hand, and leaves that rule as it is.

## The problem

With that rule, healthy nodes refused a fifth of all digests in ordinary life. Nearly every refusal was for a peer's Unsure remark. `stories/ordinary_life.rs` shows the same in virtual time:
15 nodes at 300 tx/s, one stamp in twenty wrong, and a stop or a crash every 6 s. Counting the reasons for those remarks on ten seeds gave:

| The remark's sender | Share |
|---|---|
| Was stopping, and had left out what its peers sent since | 59% |
| Had a debt, and its debtor was linked again | 27% |
| Had a debt of a peer that was away | 14% |

The guess had been that debts of dead peers came first, since those last longest.

## The choice

A doubt binds only if **a node that nobody can ask** may hold more than the asker does.

- **A stopping node** knows just which IDs it has left out, and proves them. Their senders are still passing them on. So it only lowers its word, like any node that is behind.
- **A debtor that is back** is asked, as if its link had never ended: questions for IDs are forwarded to it, and it is not excused as a stranger. The debt stays until it is covered, binds again at once if it leaves, and still stops digests, the peers' too ([W343](../bugs/closed/W343-returned-debtor-and-digests.md)). The figures below are from before that fix.
  A key alone does not show that it is back until it has answered a probe, since a reply can overtake the messages that would prove it a namesake.
- **A debtor that has handed over to the asker** held nothing that the asker lacks ([T238](../bugs/closed/T238-stop-beside-a-full-peer.md)).
- A question about a range is judged by the debts' own stamps, and not by the caveat, which is their hull and is rounded.

To let the heir's word *settle* the debt was rejected unbuilt. One lying peer could then have a payment denied.

## Measured

| Refused in the story, mean of ten seeds | 404s | Digests |
|---|---|---|
| Before | 9.0% | 18.6% |
| After | 3.3% | 9.8% |

The changes were not measured one by one. One seed of the ten then had a lasting debt ([T33](../bugs/closed/T33-unproven-for-a-lifetime.md)). The other nine refused 1.0% and 5.6%.

## Debts that a stop leaves

Nearly all lasting debts were of a listener that stopped for good, for the second in which its pool had stood still.

| Digests refused | Ten seeds | Sixteen | Debts that lasted, in the ten |
|---|---|---|---|
| As above | 9.8% | | 8 |
| Every stop also hands over to its diallers, for up to 2 s (`1a305bd8`) | 15.6% | | 15 |
| And says at once that it is leaving, so that each probe asks for its snapshot | 8.8% | 11.0% | 2 |
| The last without the former | 8.6% | 7.2% | 4 |
| Only a stop during a catch-up hands over to diallers, and diallers give snapshots too | 8.7% | 7.2% | 4 |

The last row is kept. Diallers pass nothing on, so a stopping listener cannot confirm its last slices with them. It lingered for the whole 2 s, and showed more of them a pool that no guess proves.
One lasting debt refuses half of a seed's digests, so these means are rough.

## On real nodes

24 nodes at 500 tx/s for 7 minutes, with churn, a rolling restart, a cut of 90 s and a surge. Each figure is one run, on four shared cores. The last two rows are dev builds on a far busier machine, where the recorder stood still for up to 4 s.

| Digests refused | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| `16d6c9c3` | 3.1% | 3.3% | 6.5% |
| `685ff5d1` | 19.3% | 28.2% | 18.4% |
| With all the above | 58.0% | 49.0% | 7.2% |
| The same again | 60.5% | 30.1% | |

**So the aim of 5% is missed, and real nodes show no gain overall.** In the first such runs, from 90 to 180 s of the rolling restart, listings were refused 3 to 6% of the time, where it had been 9 to 51%.
But four runs of the five ended with a debt that lasts until expiry, against one of the three before. Where every node dials every listener, one such debt stops them all. Whether the busier machine accounts for that difference was not established.
Three such debts were read:

| Held by | Of | Why nothing proved it |
|---|---|---|
| A listener that had been cut off | A dialler that was supplying it in the heal, and died | It was never probed, so its backlog may lie anywhere |
| A new listener | A dialler that retired during its catch-up | A wide range had no fingerprint |
| A restarted dialler | A listener that died during its catch-up | Two wide fingerprints among late stamps, and no snapshot |

Timers used to end the first two, and [denied payments](when-evidence-ends.md). No run gave a wrong 404, but within 10 s of the heal.
