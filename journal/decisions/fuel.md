# Fuel bounds what a question costs

**Status:** current.

## The problem

In [the last rehearsal](full-size.md#what-bounds-each-miss), packets stayed at four times the usual rate after a heal, and 80 nodes with 32 links that restarted together starved their machine.

A question's fuel was meant to bound its messages at 4,096. But one unit let a node forward it to all its peers. With 32 links the shares were 127, 2 and 0, so by arithmetic one question could be sent 33,000 times in a large network.

- **In a heal,** nodes used to refuse their clients without asking. Since [one cover](one-cover.md#questions) they ask, and their unfed peers forward to all. Run 17 refused 1,007 IDs at once and 30 after asking. Run 26 refused 9 and 950.
- **After a restart,** every peer that has dialled a listener forwards its questions there, and that listener forwarded each to all its own peers. Both factors grow with the links. This is older than one cover: run 15 forwarded 114,000 questions, and run 24 132,000.

## The choice

Each peer that is asked takes a unit of fuel, and a wave starts with 512, or 5 for each link if that is more. A node with too little for all asks its two best suppliers, and their "no" makes it no surer than it was. A full node still asks all.

The two parts came in one commit, `33eb2415`, and were not measured apart. Two other options were rejected by reasoning, and not built:

- **Replying Unable when the fuel is too little.** The asker needs a reply from each outbound peer, so one restarted listener would stop the 404s of all that dial it.
- **Keeping 4,096 as a true bound.** Each of 32 peers could then still forward to 127 of its own.

**The price** is a narrower search. A node with a Sure outbound peer may deny a payment that lies beyond another peer which is catching up, if neither of that peer's two best suppliers leads to it. The old search could find it while the time lasted.
The oracle's worlds are too small to test that. Its 240 seeds from 9600000 passed, and so does a story of 80 nodes with one slow holder.

## Results

Questions sent for each of a client's, among the 80 nodes of `stories/forwarding.rs`. The share of refused 404s is the same before and after in every row.

| | Before | After |
|---|---|---|
| A heal at 32 links, in its worst 2 s | 3,555 | 129 |
| Four listeners restart, at 32 links | 145 | 67 |
| The same, at the node that sends most | 17 | 4 |
| Both of those at 8 links | 16 and 3 | 15 and 2 |

On 40 real nodes, of which 34 listen, with 32 links. Each is one run of a development build that counted received messages by kind.
In the restart, six nodes that share one core are down for 4 s at 300 tx/s, and each node is asked for an absent ID and a digest once a second. That is the reads of 800 nodes of the fleet.
The heal follows a cut into halves of 30 s, at 1,000 tx/s and a quarter of those reads. The harness called both heals overloaded.

| | Before | After |
|---|---|---|
| Restart: messages a second at those six, in the worst 3 s. Usually 2,900 | 16,838 | 5,625 |
| Restart: the same at the other 34. Usually 15,000 | 29,592 | 20,019 |
| Restart: sketches | 4,349 | 419 |
| Restart: time to catch up | 2.40 s | 1.98 s |
| Heal: questions about IDs a second, in the worst 4 s. Usually 370 | 12,802 | 1,200 |
| Heal: all messages a second, likewise. Usually 12,000 | 50,435 | 28,421 |
| Heal: the same in the next 4 s | 35,568 | 18,401 |
| Heal: 404s refused | 66 | 64 |
| Heal: time | 5.16 s | 5.15 s |

That core was not starved, so the rehearsal's 24 s were not reproduced. The extra messages outlasted the heal by about 5 s, and not until the load's end.

## Wrong guesses, and what is left

- **The covers were suspected.** At the restarted nodes, probes and splits were 216 of those 16,838 messages, and questions and their replies over 14,000.
- **A listener that catches up still gets the questions of all its peers' peers:** 2,798 a second at the six, where 224 are usual.
- **Caveats are over a third of a heal's extra messages:** 6,635 a second. Nothing limits how often a node tells a changed one. Telling a wider one at once and a narrower one only once a second has not been tried.
- **Each read still goes to every peer of its node,** since what any of them holds must not be denied.
- **A common start on too few cores never ends.** With 100 nodes of 32 links and the harness on six cores, at 1,000 and 1,500 tx/s, no node became ready in 38 and 72 s. That was before this change, and no question was sent.
  At the worst, half of all messages were changes of a caveat, 26,000 a second.
